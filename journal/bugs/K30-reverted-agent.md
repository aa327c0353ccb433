# K30: a reverted agent's spans were acknowledged and vanished

**Found by** an independent tester (a model), on `5935a2f`.

**How it showed.** After a machine went back to a snapshot with memory, 12,000 of 18,000 spans were neither stored nor counted.

**Cause.** Ingest and the ledger took a batch for a repeat by its number alone. The first fix took the stream back when a used number had a later cut than any. That missed what the agent cuts before its first answer,
while it reckons cluster time on from the snapshot, and a copy that runs beside the original.

**Fix.** A batch is known by its number and its cut. Ingest leaves out only the very batches that it took. The owner keeps each stream's last 32 cuts, and from the first batch that differs it keeps a branch with counts of its
own (`ledger/branches.rs`). Older numbers with early cuts are noted as a run, and counted as missing once a branch follows on from it. Agents and the wire are unchanged, so old agents are covered too.

**Tried.**

| Option | Why not |
| --- | --- |
| Keeping every cut | A snapshot can be of any age. Even two bytes a batch are 700 kB a day for each host, in every checkpoint |
| A hash chain, or an answer that proves what was taken | The cluster would still need every old link. Ingest answers before the owner has read the pack |
| A new stream when the agent sees cluster time leap | It does not know which batches it cut before the snapshot, a paused machine sees the same leap, and old agents would stay exposed |
| Storing the doubtful batches | Those in flight at the snapshot would be in two traces |

The seeded test found that two copies with equal counts change places between their branches, which left spans in flight for good. While they run side by side, only a report that brings a new batch is believed. It also found batches stored twice when
such copies took each other's branch, so the one whose last cut is nearest is preferred, and spans uncounted when the first copy used up the run of a second.

**Cost.** About 300 bytes for each running host in a checkpoint. What was in flight at an old snapshot is counted though it may be stored (`known_issue_no_span_of_a_copy_is_both_stored_and_counted`), and in 3 of the test's 400 seeds so is a shipment that a paused node held. What was in flight at a revert is `spool_lost` a minute later, not at once.

**Left.** An agent that restarts between the revert and its first answer ships those batches in an ended stream, just as an old copy of its disk ships repeats. They are not [always](revert-and-restart.md) counted:
`known_issue_they_are_counted_too_if_the_agent_restarts_before_that_answer`. A checkpoint that is written off takes the branches with it.
An independent tester (a model) also restored the cluster after a revert, and 12 of 30 hosts lacked 2 to 172 spans with no count; two kept spans in flight for good. What the original shipped after both the snapshot and the backup is
known to nobody who is left, so no count is possible: `known_issue_what_a_revert_and_a_restore_both_forget_is_counted`. That this explains all of the tester's hosts is a guess.

**Tests.** `books/tests/snapshots.rs`, of which five failed before the fix, and ingest's `only_the_very_batches_that_were_taken_are_left_out`.
