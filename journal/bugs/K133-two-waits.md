# K133: one request at a time loses a call between two waits

- **Found by:** an independent tester (a model).
- **How it showed:** 0 of 89 links, with no overlap and no background work. With no pause between requests, every call passed for background work in sure traces.
- **Cause:** Two unlikely gaps lose to "makes no call", and no prompt event names the stray.
- **Fix:** A stray that began while just one request was open is named for it, if its class keeps to the times when some request is
  open, or gives one request after another the same number of calls (`belief/presence.rs`). The step to it is taught directly (`belief/waits.rs`). The
  same counts rate the link (`rating/exclusion.rs`). They count one call for each busy period, or a single long request would prove anything.
- **Test:** `one_request_at_a_time_keeps_a_call_between_two_waits` in `crates/2-trace/link/tests/link/waits.rs`.
- **Result:** 100% of generated links from the tenth second, 98 to 100% of them sure, with or without pauses, on three seeds.
- **Tried:** naming without teaching left no link sure. Naming and teaching without the new rating left 14 to 48% sure, and the instance flagged.
- **Cost:** none measured.
- **Left:** the first requests are unsure, so `reconstruct` can still warn of a file of only 120, at about 91%. Overlapping requests of call, wait, call, wait
  got 67, 83 and 95% on three seeds, from about 54%, with no wrong link sure. There the second call has no prompt event on either side.
