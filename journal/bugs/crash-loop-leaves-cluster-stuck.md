# After a crash loop, nodes never took their hosts over again

**Found by** an independent tester (a model), on the code with the first fixes.

**How it showed.** Five nodes were killed at a limit on memory for 90 s. With the limit lifted and no load, nothing was sealed, and memory rose to seven times the usual.

**Cause.** A group's `Resume` lists the seats that it has passed through since its checkpoint. Groups were loaded together only if those lists agreed, so after many lost seats there were thousands of
loads at once, each of the whole feed. Their reads timed out and began again.

**Fix.** Groups with one checkpoint are loaded together, with the readers of them all. The status does the same.

**Cost.** A load may read the heads of packs that hold none of its hosts.

**Test.** `host_partitions_that_have_passed_through_different_workers_are_loaded_together`.
