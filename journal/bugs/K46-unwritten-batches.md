# K46: a full disk with no cluster took an agent past its memory limit

**Found by** an independent tester (a model).

**How it showed.** The agent passed 256 MiB after about 7 million spans.

**Cause.** Batches that the disk did not take were bounded only by the spool's size.

**Fix.** They have a bound of their own, 48 MiB. Beyond it new batches are dropped as `spool_full`.

**Test.** `batches_that_wait_for_a_full_disk_take_a_bounded_part_of_memory`.

**Cost.** Drops begin sooner. They end when a node takes batches or the disk has room again.
