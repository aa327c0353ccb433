# A shipment from before a revert was stored twice

**Found by** an independent tester (a model), by reading.

**How it showed.** In a unit test: a stream goes back to a snapshot, and a paused node then commits a shipment from before that.

**Cause.** Its numbers lay beyond the stream's new end, so it passed for new. Its report also made the spans in between count as missing.

**Fix.** It belongs to the branch of the stream that ended at the revert, and is judged there (see K30).

**Tried.** The first fix passed over such a shipment whole, which lost a batch that only it held.

**Cost.** None.

**Test.** `a_shipment_that_is_held_up_across_a_revert_doubles_nothing`.
