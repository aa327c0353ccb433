# K64: `reconstruct` forgets a capture's losses

- **Found by:** an independent tester (a model).
- **How it showed:** it printed `730 missed_bytes`, and called all 10 traces that lacked a call complete.
- **Cause:** Only the spans of a capture's batches were kept, and no batch cut from a recording was ever lossy.
- **Fix:** `Recording::from_batches` keeps the lossy periods, and the batches cut from them are lossy.
- **Test:** `a_request_that_lacks_a_call_in_a_lossy_batch_is_incomplete` in `crates/2-trace/offline/tests/offline/losses.rs`.
- **Left:** the tester's capture still has all 10 complete. From reading: `assemble/src/losses.rs` clears such a request if no callee lacks
  its caller, but a capture of both sides loses both. And a records file from `agent --out` has no place for losses, so its traces are still not marked.
