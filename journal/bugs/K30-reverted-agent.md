# K30: a reverted agent's spans were acknowledged and vanished

**Found by** an independent tester (a model), on `5935a2f`.

**How it showed.** After a machine went back to a snapshot with memory, 12,000 of 18,000 spans were neither stored nor counted.

**Cause.** Ingest and the ledger took a batch for a repeat by its number alone.

**Fix.** Both compare its cut too. A used number with a later cut than any takes the stream back there (`Account::follow_rewind`), and the counts beyond that point are folded. The latest cuts are in an appendix to the checkpoint, which earlier releases do not read, so its version stays.

**Tests.** `a_stream_that_goes_back_to_a_snapshot_has_its_new_batches_stored`.

**Cost and limits.** It rests on the agent's reckoning of cluster time. Batches that it cuts after the revert and before any answer has put that right can still pass for repeats, and so can those of a copy that runs beside the original (two `known_issue` tests in `books/tests.rs`). Streams that began before the upgrade are not protected.

**Weighed for those, on paper.** Only a batch's own cut tells a repeat from a new batch with its number, and a snapshot can be of any age, so the cluster would have to keep every batch's cut. The agent
learns of the leap from its first answer, but not which of its batches it cut before the snapshot, so sending them again in a new stream could store some twice. Opening a new stream at such a leap, for
later batches only, would end the loss of a copy that runs beside its original. That is not built.
