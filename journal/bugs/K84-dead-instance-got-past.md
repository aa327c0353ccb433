# K84: behind retries, the instance that was got past is named

- **Found by:** an independent tester (a model).
- **How it showed:** Behind nginx, a third to a half of first failures were right.
- **Cause:** The walk took the first attempt of the failed call, which was the dead instance's every time. And the matcher
  gives other requests' refused connects to requests that fail, where they seemed to be parallel calls that failed first:
  54 of 191 behind a real nginx.
- **Fix:** An earlier attempt is skipped if it met an unavailable instance and the last failed in
  another way elsewhere. The call whose method and status a request passed on outranks those beside it.
- **What failed:** skipping every routine attempt with another status took the simulated incident's first failures from
  99.0% to 94.9% in the right service, since timeouts and errors of one callee alternate there.
- **Test:** `a_dead_instance_that_is_always_got_past_is_not_the_first_failure` and
  `the_answer_that_a_proxy_passes_back_outranks_a_refusal_beside_it` in `crates/3-serve/api/tests/api/culprits.rs`.
- **Cost:** None measured. Those connects are still under the wrong requests.
