# A shipment from before a revert was stored twice

**Found by** an independent tester (a model), by reading.

**How it showed.** In a unit test: a stream goes back to a snapshot, and a paused node then commits a shipment from before that.

**Cause.** Its numbers lay beyond the stream's new end, so it passed for new. Its report also made the spans in between count as missing.

**Fix.** The account keeps where and when the stream went back. An arrival that reaches that number, and was cut wholly before that time, is passed over.

**Tried.** Passing over single batches would leave the old report to be believed.

**Cost.** None. A batch that only such a shipment held is lost with the rest of what was in flight at the revert.

**Test.** `a_shipment_that_is_held_up_across_a_revert_changes_nothing`.
