# K4: spans were stored twice after a write-off, and counted twice

**Found by** an independent tester (a model), on `5935a2f`.

**How it showed.** Blobs were written off and the last shipments came again: 109 and 52 spans were in two traces. Another tester found 3,600 captured, 2,514 stored and 2,346 dropped, once an agent had stopped before the write-off.

**Causes and fixes.**

| Cause | Fix |
| --- | --- |
| A running linker did not leave out the sealed spans of a lost pack that was sent again | Every job does |
| Spans were counted as missing by a report, and their batches' numbers still looked new | The account keeps how far it had counted, and when. A later arrival from before that point is dropped |
| After a lost checkpoint, an ended stream was all counted as missing, and the feed's batches were then taken too | A batch from before the count is taken off it |
| A lost checkpoint took a quiet agent's batch numbers with it: 276 spans twice in the simulation | Checkpoints tell the catalog how far quiet streams have come |
| A new stream got the ordinals that receipts had given to a lost pack, so as many of its spans were left out | It skips them. If it is in the feed already, the stored traces are asked instead of the receipts |
| But if the lost pack held that very stream's first spans, their repeat got new ordinals, and the sealed ones were stored twice (by reading) | It keeps the ordinals if it was cut before those receipts, and no other stream broke off then |
| Where lost packs held the end of one stream and the first spans of the next, nothing tells which ordinals were whose. A repeat got new ones, and its sealed spans were stored twice | The book keeps the period of those receipts. A job with batches that were cut by then first looks for their spans in that period's traces |
| A lost pack that held an ended stream's last report left its spans uncounted: 12 of a host's 713, in the new simulated test | The books take that report from the catalog, for the counts alone |
| A checkpoint within a second of an agent's last shipment neither told the catalog nor kept that pack, if all of it was sealed (by reading) | The feed keeps each host's last arrival until the catalog is told |

**Tried.** Dropping by the agent's counts alone stored 259 spans twice, and would drop an ended agent's pending batches. The time of the count tells the two cases apart.

**Cost.** One entry in a checkpoint's command for each host that falls quiet. Packs are kept for at least a second.

**Tests.** `write_off.rs` in the fault simulation, and in `books/tests.rs` the tests of missing spans, unread reports, lost checkpoints and lost packs, and `the_ingest_log_keeps_a_hosts_last_arrival_until_the_catalog_is_told_of_it`.

## It showed again

One of four runs on a starved machine stored 14 spans twice, with `captured` as much too high. Its files were not kept, and about 65 more runs did not repeat it.

Those runs did show that a starved agent's cuts go back by up to 2 s from one batch to the next. The repeat of a lost batch is then "cut later than all that are known", so it began a branch, to which the count of missing spans does not apply.
That gives just those figures, and is mended (`so_is_one_that_was_cut_later_than_the_batch_after_it`). It was found by reading, and is not proved to be what happened.

One of the 65 had no span twice in its traces but counted 2 too many. That run led to [the cause that all these cases share](../suspects.md).
