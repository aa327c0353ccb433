# K84: behind retries, the instance that was got past is named

- **Found by:** an independent tester (a model).
- **How it showed:** Behind nginx, a third to a half of first failures were right.
- **Cause:** The walk took the first attempt of the failed call, which was the dead instance's every time.
- **Fix:** An earlier attempt is skipped if it met an unavailable instance and the last failed in
  another way elsewhere.
- **What failed:** skipping every routine attempt with another status took the simulated incident's first failures from
  99.0% to 94.9% in the right service, since timeouts and errors of one callee alternate there.
- **Test:** `a_dead_instance_that_is_always_got_past_is_not_the_first_failure` in
  `crates/3-serve/api/tests/api/culprits.rs`.
- **Cost:** None measured.
- **Still open:** behind a real nginx, 73% of the 500s are now placed rightly, and the headline is right. 97% is the aim.
  The rest name nginx's own call or the draining instance, and the cause is not known.
