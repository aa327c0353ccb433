# K80: all-clear while a small route answers only 404, or after 98% of traffic has gone

- **Found by:** an independent tester (a model).
- **How it showed:** `calm` in both, on two seeds.
- **Cause:** Rejections had to be 5% of their whole service's requests, and only total silence counted as lost traffic.
- **Fix:** Each entry's rejections and rate are compared by [the guard](../all-clear.md).
- **Test:** `a_small_route_that_is_turned_down_or_traffic_that_has_gone_gets_no_all_clear` and
  `a_renamed_route_a_burst_and_half_the_traffic_are_calm` in `crates/3-serve/api/tests/api/all_clear.rs`.
- **Cost:** A steady route that is retired gives `unknown` for about 10 minutes.
