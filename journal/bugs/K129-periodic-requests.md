# K129: periodic requests each take a later one's call

- **Found by:** an independent tester (a model).
- **How it showed:** one request a second that calls at once and responds 3 s later got 0 of 60 links, all sure.
- **Cause:** A new method's open requests did not bid. The first to end took a younger one's call for nothing, and taught a wait that
  every later request confirmed.
- **Fix:** They bid for the calls that promptly follow their arrival (`belief/arrivals.rs`). Such a call is not tried for a wait never
  seen, starts no timer, and does not count as unwanted in the ratings.
- **Test:** `periodic_requests_keep_their_own_calls` in `crates/2-trace/link/tests/link/periodic.rs`.
- **Result:** waits of 1.5, 3 and 12 s went from 0% to 100, 100 and 98.9%. A first form of the bids alone added 0.8 points of links and 1.8 of
  whole traces on one seed of `production`, which is mostly a cold start.
- **Tried and failed:** the bids alone. A 12 s wait stayed at 41%, since a young model dislikes a late response more than a late call. Two
  calls passed for a timer's when the method stopped being new. The error of traces' confidence on `production` rose from 5.7 to 8.5
  points; it is 2.4 now that those calls count as wanted. Bidding at any odds over 1 took a crowded process's hedges down to 93.4%,
  so the odds must be over 5.
- **Left:** these links are right but rated under 0.5, and the instance is flagged, for at least the 90 requests tried. Random arrivals
  with the same wait were rated so before. The ratings were not fitted again. A wrong wait that is already in a saved model is not unlearned.
