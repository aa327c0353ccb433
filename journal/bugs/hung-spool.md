# A disk that hung stopped shipping and capture

**Found by** an independent tester (a model).

**How it showed.** While the spool's disk hung for 25 s, the agent shipped nothing, though the cluster was well.

**Cause.** A batch was shown to the sender only after its write had returned, and the capture thread wrote the tally
itself.

**Fix.** A change to the spool that takes over 2 s counts as failed, and so does each later one until it returns.
Batches then ship from memory, as with any failing disk. The tally is written by a thread of its own, which its callers
wait for up to 1 s. Once the disk answers, the batches that it missed are written. The first fix left them in memory,
and a clean restart then lost 1,000 of 2,000 spans.

A write that hung may land after all, so its batch is then in two segments. The next start could read it from the
earlier one, and remove that before the batch had been sent. A segment now stays until all its batches are acknowledged.

**Test.** `a_write_that_hung_and_landed_late_costs_no_batch`,
`a_disk_that_hangs_holds_up_neither_the_source_nor_the_shipping`,
`batches_that_a_disk_missed_are_written_once_it_works_again` and
`errands_are_skipped_while_one_hangs_and_resume_after_it`.

**Cost.** A hand-over between threads for each write of the tally. On a disk that is merely slow, a batch may ship
before it is durable.

**Left, and not taken.** A kill during the hang loses what had not been shipped, with a gap but no count. The ledger still adds up, since the
cluster takes the next start for an old copy of the disk: `hung_spools.rs` kills 48 agents in hangs of the tally alone and of the whole disk. A backlog that
is only on the disk still waits for it, and so does a start.
