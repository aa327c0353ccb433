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

With the real programs, one spool passed through four killed agents, old and new in turn, in both orders and to an old and a new cluster. Each run stored 1,600 of 1,600 spans.

## Time (rows 102, 104, 105)

**Problem.** Batches that were cut before any answer were dated from a table in memory, which a restart lost. The cluster then guessed.

Each such frame now holds its boot and the uptime of its cut, and any run of that boot dates it. In the test, three unanswered runs under clocks set by
+1 h, -2 h and +20 s are each dated within 5 ms; before, they had no anchor. That alone also mended the backlog of an agent that restarts twice in a cut:
no trace is sealed apart. A batch's `cut_ns` names it and so cannot change; the correction travels beside it.

A boot that never had an answer shares no clock with the cluster. "The clock stayed off" and "it was set during the reboot" leave the same spool, so the
agent takes the first, bounded by the next boot's start. A flag for such guesses was written and dropped, as nothing read it.

The owner's rule for a watermark from the future had a special case for earlier starts. Now none of them counts. And books that are rebuilt after a lost
checkpoint took a repeat that was 30 s old for a first contact, and so showed its agent as prompt; they now wait for a watermark.

Two faults of cluster time turned up on the way.

- **Nodes stayed 3.8 s apart** after a power loss with the clocks set back, and 20 traces that were 12 s late passed as complete (seed 5 of the shortened outage). Printing each
  answer's time showed it. A follower that learns the outage's length from agents relied on the leader taking its floor, and the second fix of
  [K70](bugs/K70-one-fast-clock-moves-cluster-time.md) had ended that. Running nodes now take a floor that agents have just raised, and still no other.
- **Every agent showed as an hour late** for half a second after cluster time leapt an hour. Ageing by the catalog's uptime would call an agent prompt after an outage, and
  shifting old watermarks by the leap misjudges one that is late by about as much. So the status waits until 1.5 s after a leap, when agents have shipped by the new time. With 0.9 s one agent in ten still showed as late, probably after push-back.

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
| A fingerprint of every batch, in blobs beside the checkpoints | Exact, for about 700 kB a day and host. The books would have to fetch while they read the feed. [Built later in another way](fingerprints.md) |
| Look the spans up in the stored traces | Exact within retention, and the only way to catch spans that were in the agent's memory at the snapshot. Not built |

The run's id lets the owner count each spool once, however often its shipments are repeated, and withdraw the doubt when a later batch of it is known.

**A revert and a restore together are a limit.** `a_restored_cluster_counts_what_a_reverted_agent_knows_of` has two truths, 60 and 100 spans, that leave the
same agent and the same cluster.

## Power loss (row 81)

Each synced frame now carries the number of spans begun, at no extra sync, so calls that were open at the last sync are counted. **The rest is a limit:** the
test has 0 and 1,000 later spans leave the same disk. They lie in a declared gap.

## Kills (N34)

The guess was right: an agent read its spool and the host's processes before it opened its ring, and calls until then were in a gap but in no count. It now opens the ring first.
The script allows 100 ms from each start. These are the spans beyond that, in six runs at a time on 8 cores of a machine whose load was 120 to 140 on 32:

| Program | Priority | Spans over the allowance |
| --- | --- | --- |
| `f070e7d` | raised | 344, 494, 582, 608, 866, 950 |
| New | raised | 0, 0, 0, 0, 0, 4 |
| New | usual | 0, 0, 0, 24, 270, 532 |

With probes, six at a time on ten cores at a load of 35 to 50, all of 12 runs passed.

What is left is the start of a process and the kernel's setting up of the ring, which took 28 ms in one trace. A plain socket could bridge the second, but the kernel switches
its timestamps on only some time later, so that was not built.
