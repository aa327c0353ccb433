# K73: all-clear while one instance of six is frozen

- **Found by:** an independent tester (a model).
- **How it showed:** `calm` for 50 s while about 450 users waited behind nginx.
- **Cause:** Open requests counted only if the method's rate of completions had fallen to 70%. One instance of six
  leaves 83%.
- **Fix:** They also count if about as many are missing from the completions since the oldest began, by four deviations.
  Fewer than that are left to [the guard](../all-clear.md).
- **Test:** `one_frozen_instance_of_six_is_named` and
  `a_few_overdue_requests_withhold_the_all_clear_but_old_streams_do_not` in `crates/3-serve/api/tests/api/all_clear.rs`.
- **Cost:** Streams that share a method with quick requests, and were opened in the last 15 minutes, give `unknown`
  until one of them has ended.
