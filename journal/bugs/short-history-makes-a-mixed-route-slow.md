# A short history makes a healthy route with cache misses slow

- **Found by:** an independent tester (a model), as a lead: `unknown` in 5 of 80 generated runs of 160 s, and in none of 24 of 1,000 s. A live check of [the fix for frozen routes](all-clear-while-mixed-route-is-frozen.md) then gave a culprit, with and without that fix.
- **How it showed:** 15% of a healthy route's requests took 3 s and the rest 10 ms. In 3 of 5 runs on a new cluster, 4 to 11 of 79 to 150 overviews said that it "adds" time to the average request. Three runs of `3f57805` did not, which is too few to call it a regression.
- **Cause:** not proved. Probably the first step holds only quick requests, and is taken for the usual time.
- **Fix:** none, and none was tried.
- **Test:** `known_issue_a_short_history_does_not_make_a_route_with_cache_misses_slow` in `crates/3-serve/api/tests/api/hedges.rs`, expected to fail. It plays that probable cause.
