# K129: periodic requests each take a later one's call

- **Found by:** an independent tester (a model).
- **How it showed:** one request a second that calls at once and responds 3 s later got 0 of 60 links, all sure.
- **Cause:** A new method's open requests did not bid. The first to end took a younger one's call for nothing, and taught a wait that
  every later request confirmed.
- **Fix:** They bid for the calls that promptly follow their arrival, and for those that follow these in turn (`belief/arrivals.rs`). Such a call is not tried
  for a wait never seen, starts no timer, and does not count as unwanted. The links were then right but rated under 0.5: the formula was fitted to crowds, where one
  call of a young method proves little. A call with one possible cause (`belief/prompts.rs`) is now rated by how regularly its class has one (`rating/exclusion.rs`).
- **Test:** `periodic_requests_keep_their_own_calls_and_are_sure_of_them` in `crates/2-trace/link/tests/link/periodic.rs`.
- **Result:** waits of 1.5 to 30 s went from 0% to 100%, all sure and not flagged. Of eight seeds with a wait of 12 s, two got 96.2 and 97.5%.
  Twenty long-poll clients get 100%, with 98% sure.
- **Tried:** the bids alone left a 12 s wait at 41%, since a young model dislikes a late response more than a late call. Two
  calls passed for a timer's when the method stopped being new. Bidding at any odds over 1 took a crowded process's hedges down to 93.4%,
  so the odds must be over 5. Bidding for the first call only left requests of two calls at 54% on one seed, with 79 wrong links sure. Following siblings
  too took rounds of wide fan-outs to 94.6%, under their test's 95%. Forgetting the last events at the end of a round left one seed of two with no
  sure link, as its period was a whole number of rounds.
- **Cost:** a sort of each round's events, in rounds of up to 128 spans.
- **Left:** a wrong wait that is already in a saved model is not unlearned.
