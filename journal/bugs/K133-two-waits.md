# K133: one request at a time loses a call between two waits

- **Found by:** an independent tester (a model).
- **How it showed:** 0 of 89 links, with no overlap and no background work.
- **Cause:** Two unlikely gaps lose to "makes no call", and no prompt event names the stray.
- **Fix:** A stray that began while just one request was open is named for it, if its class keeps to the times when some request is
  open. The step to it is taught directly (`belief/waits.rs`).
- **Test:** `one_request_at_a_time_keeps_a_call_between_two_waits` in `crates/2-trace/link/tests/link/waits.rs`.
- **Result:** 0 of 92 generated links became 92. Overlapping requests of call, wait, call, wait went from 53.6% to 86.3%, and got 68.9% on a second seed.
- **Tried and failed:** naming without teaching. No link was sure, and the overlapping requests reached only 67.9%.
- **Left:** only 30 of those 92 are rated sure, and the instance is flagged.
