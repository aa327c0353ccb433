# A11: a write-off gave up more than it had to

**Found by** a model that read the journal's limits.

**How it showed.** A checkpoint and a segment were lost together, and all pending spans of the checkpoint's hosts were given up, though their packs were sound.

**Cause.** Without a checkpoint, only the traces tell which spans are sealed. If any trace of the last minute was gone, even by a short retention, every batch was given up.

**Fix.** Only the batches that came before the last missing trace's stamp are. A later one that may repeat an earlier is still doubted as before.

**Test.** `a_checkpoint_and_an_older_segment_that_are_lost_together_cost_only_that_segment`.

**Left.** If the lost segment is among the newest, nearly all pending batches came before it. These were weighed on paper for that:

| Option | Why not |
| --- | --- |
| Store what the remaining traces lack | Whoever followed the export gets the lost traces' spans a second time |
| Spare the hosts that the lost segment's receipt does not name | Under load every host is in every receipt |
| Find the lost ordinals by laying the receipts over the spans that were found | Runs of sealed spans fit at many offsets, and a wrong one doubles spans |
| Have each checkpoint tell the catalog its hosts' ordinals | It would work, but sends a number for every host to every node every few seconds |
