# Agents learn the cluster's level, and name their run, boot and last batch

## The level

**Problem.** An `f070e7d` node acknowledges a batch of version 3 and counts it as refused. If a new node takes it for an old owner, the owner panics. Only
"upgrade agents last" prevented both, and an agent could not go back once its spool held such a batch.

| Option | Outcome |
| --- | --- |
| The level in the answer's body | An old agent refuses any added byte, and an old node any added flag, so neither side can offer first |
| A header on the answer | **Chosen.** A proxy that drops it leaves the agent at the old form, which is safe |
| Both: tagged sections in the answer too, once the level is known | Built and removed. It said the same thing twice |
| Choosing a batch's form when it is cut | The level is unknown before the first answer, and a restore can lower it while the batch waits |
| Choosing it as the batch leaves | **Chosen.** Sections follow the rows, so the old form is a prefix under another version byte |
| A new version of the spool's files | An agent that went back would refuse to start |
| A trailer after each frame | **Chosen.** Earlier releases pass over it as over damage |

## Time (rows 102, 104, 105)

**Problem.** Batches that were cut before any answer were dated from a table in memory, which a restart lost. The cluster then guessed.

Each such frame now holds its boot and the uptime of its cut, and any run of that boot dates it. In the test, three unanswered runs under clocks set by
+1 h, -2 h and +20 s are each dated within 5 ms; before, they had no anchor. That alone also mended the backlog of an agent that restarts twice in a cut:
no trace is sealed apart. A batch's `cut_ns` names it and so cannot change; the correction travels beside it.

A boot that never had an answer shares no clock with the cluster. "The clock stayed off" and "it was set during the reboot" leave the same spool, so the
agent takes the first, bounded by the next boot's start. A flag for such guesses was written and dropped, as nothing read it.

The owner's rule for a watermark from the future had a special case for earlier starts. Now none of them counts. And books that are rebuilt after a lost
checkpoint took a repeat that was 30 s old for a first contact, and so showed its agent as prompt; they now wait for a watermark.

## Reverts and copies (rows 82, 83)

The hope was that a chain makes a revert a fact. It does not. A snapshot with memory holds the run, the boot and the chain, and the agent's state is the same
whether its newest batch was cut just before the snapshot (the original shipped it) or just after the revert (nobody did). Only the cluster's memory of that
very batch tells, and a snapshot can be of any age.

| Option | Outcome |
| --- | --- |
| Each shipment names the batch before it | **Built.** Copies that run side by side took each other's branch in 43 of 400 seeds, and now in none |
| Count what cannot be verified under a name that says so | **Built:** `unverified_repeats`. Before, it was in no count after a restart, and was called missing otherwise |
| Count all of it as dropped | Every old copy of a disk would then raise `captured` above what was made |
| Delete the bound by the largest backlog | It stores all but 60 of up to 6,000 spans in its test, and no fact replaces it |
| Delete the placing by counts | Needed below level 3. It can go with the next release |
| A fingerprint of every batch, in blobs beside the checkpoints | Exact, for about 700 kB a day and host. Not built: the books would have to fetch while they read the feed |
| Look the spans up in the stored traces | Exact within retention, and the only way to catch spans that were in the agent's memory at the snapshot. Not built |

The run's id lets the owner count each spool once, however often its shipments are repeated, and withdraw the doubt when a later batch of it is known.

**A revert and a restore together are a limit.** `a_restored_cluster_counts_what_a_reverted_agent_knows_of` has two truths, 60 and 100 spans, that leave the
same agent and the same cluster.

## Power loss (row 81)

Each synced frame now carries the number of spans begun, at no extra sync, so calls that were open at the last sync are counted. **The rest is a limit:** the
test has 0 and 1,000 later spans leave the same disk. They lie in a declared gap.
