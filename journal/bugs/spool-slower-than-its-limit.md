# A very slow spool kept few batches, and held up a flood

**Found by** an independent tester (a model).

**How it showed.** With 2.5 s for each sync, kills had 44 to 90 spans refused as `malformed`, though no file was damaged. With 1.5 s and 60,000 spans a second the kernel dropped packets, and a kill left 195,400 spans uncounted.

**Cause.** Every write passed its limit of 2 s, so the disk never counted as working, and the batches that were cut meanwhile were never written. The next start took the holes for damage.
In the flood, each full batch waited for its own sync, and capture waited for that. Packets that are never read make no spans to count.

**Fix.** After an overdue write, or when the next full batch is waiting already, the disk is behind. Batches then ship from memory and are written a segment at a time, by a task that nothing waits for (`spool/catch_up.rs`).
The first write that is quick ends that. Holes in a stream whose writes have failed or lagged count as `agent_crashed`.

**Tried.** Only the new name for the holes would have left nine batches in ten off the disk for a whole outage.

**Cost.** While the disk is behind, a batch ships before it is durable. Real damage in such a stream counts as `agent_crashed` too.

**Tests.** `a_disk_whose_every_write_is_overdue_still_gets_the_backlog`, `batches_that_never_reached_the_disk_are_not_taken_for_damaged` and `a_source_in_haste_does_not_wait_for_the_disk_which_gets_its_batches_all_the_same`.
Written with the fix, and not run without it. Only the scripts showed the fault.
