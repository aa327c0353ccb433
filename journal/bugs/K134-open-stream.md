# K134: an open stream adopts all background work

- **Found by:** an independent tester (a model).
- **How it showed:** 250 of 250 background calls hung under one event stream.
- **Cause:** A long request with no plan could be guessed to have waited for any class that had never been left alone. Each guess counted as a link and
  taught the plan, so the class never was.
- **Fix:** Such a guess is free only for a class that the request has called promptly, or that other requests have confirmed: their responses follow its
  returns, or it keeps to their times. Any other class gets eight, and one more for each request, and they teach no plan (`belief/guess.rs`). A class that is known from one long busy
  period alone is not taken to keep to requests (`belief/presence.rs`).
- **Tests:** `an_open_stream_leaves_background_work_alone` and, against leaving too much, `requests_that_poll_keep_their_calls`, in
  `crates/2-trace/link/tests/link/waits.rs`.
- **Result:** a stream on a new process adopts 8 of about 380 generated calls, and on a busy one 9 to 19 of 265. Thirty streams adopt 41 to 54 of 310, and are flagged. All adopted every call before.
- **Tried:** one guess for each request, and none beyond. A stream adopted one call, but requests that poll look the same until one has ended: where they
  overlap, links fell from 41% to 13%, and the rest passed for a timer's in sure traces. With the eight, and with ticks allowed to confirm, they get 31 to 45%, and no sure trace. Pollers that seldom overlap rose from
  73 and 91% to 99 and 93%. Capping the evidence of every busy period cost a slow export among quick requests 8 points.
- **Cost:** none measured.
