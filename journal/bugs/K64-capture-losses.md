# K64: `reconstruct` forgot a capture's losses

**Found by** an independent tester (a model).

**How it showed.** It printed `730 missed_bytes`, and called all 10 traces that lacked a call complete.

**Cause.** There were four. Only the spans of a capture's batches were kept. A request in a lossy batch was cleared if no callee lacked its caller,
though one loss can take both sides. The capture flagged the batch that it was cutting when it noticed a loss, whose watermark can lie before that
loss. And a hole in a connection shows only with its next packet.

**Fix.** A record can carry a lossy period, in `lossy_ns`, which `agent --out` writes and `reconstruct` and `replay` obey. It goes back to the last
bytes before a hole. A request is not cleared if a host that serves its service's calls was losing data too. Batches stay lossy until the watermark
has passed the loss. The last two also hold in a cluster.

**Tried.** Keeping the lossy periods alone left all 10 complete, and counting a loss of both sides left 2. I took those for holes that were noticed
late, but their batches had been flagged too early.

**Cost.** A loss often flags two batches where it flagged one.

**Test.** `a_request_that_lacks_a_call_in_a_lossy_batch_is_incomplete`, `a_file_of_records_keeps_its_agents_losses`,
`a_request_is_marked_if_both_sides_of_its_call_were_lost` and `the_batch_that_covers_a_missed_call_is_lossy_though_the_watermark_lags`.
`where_a_lost_call_would_show_only_the_request_that_was_open_then_is_marked` made every host lossy, which cannot be told from a loss of both sides.
Now only its caller is.
