# A fingerprint of every batch

**Problem.** After a revert or a clone, `unverified_repeats` was an upper bound, and `captured` could leave spans out ([rows 82 and 83](agent-runs.md#reverts-and-copies-rows-82-83)).
The original's first batch after a snapshot and the copy's come from the same state, so nothing that the agent carries can tell them apart. The cluster must remember some bits of
every batch, for as long as a snapshot may be old. With bounded state, that is a horizon.

## Options

All but the chosen one were weighed on paper.

| Option | Outcome |
| --- | --- |
| More cuts in the checkpoint | 500 would pass the two tests, and cover two minutes. An hour is 58 kB for each host, written every 3 s: twice its spans at the peak |
| Every 2^k-th cut of the past | It proves only long runs new. A revert usually has one to three batches before its first answer |
| Blobs in the catalog | Tens of thousands of entries or a merger for them, and a seat's whole feed waits when one cannot be read |
| Look the spans up in the traces | Retention and thinning remove them within hours |
| **Files on the owner's disk, fetched by the node that takes the shipment** | **Chosen.** What it finds is in the pack, so the books stay a function of the feed. A missing file costs only the old answer |

Agents and batches did not change, nor did the catalog. 16 bits would do for one batch, but a shipment has up to 1,024 and any match makes all before it repeats: 1.5% of such shipments would lose spans. So it is 32.

A pack of the earlier form switches all of it off. An `f070e7d` owner would pass over a batch that a new one takes, and their ordinals would differ after a takeover.

## Results

In 400 seeded runs of up to three clones with lost answers and held-up shipments, every span is stored once and none is counted beside. Three seeds used to count more than had been in flight.
On a simulated cluster that restarts twice, ten copies of a snapshot that is over four minutes old give an exact ledger. No real virtual machine was reverted.

That last test found two faults, and a third was seen while tracing the first:

- Ingest leaves out batches that it knows, and the books deduced their spans only if the agent had no more waiting. A branch then began one batch early, and a stored span was called missing. The pack now says.
- A backlog of 1,200 batches passed through the book's 512 before anything was filed, and 688 were unverified. The owner now adds what it has yet to file.
- A copy's spool with more spans than the original ever had would replace the original's counts, while its first batches were still repeats.

## What stays

| Case | Two truths, or why not |
| --- | --- |
| The fingerprint is lost with its disk, or is beyond 30 days or the room | An old disk's repeat and a reverted agent's new batch leave the same cluster and the same shipment. `they_are_shown_as_unverified_if_the_agent_restarts_before_that_answer` |
| A revert together with a restore | `a_restored_cluster_counts_what_a_reverted_agent_knows_of` |
| Its node is only down or slow, an upgrade is unfinished, or 64 later starts have folded the stream | Not a limit: the evidence may exist. Waiting for it would stop a host's present for a second of its past, so those spans are counted as unverified |
| Spans that were in the agent's memory, and in no batch | Each copy cuts them into a batch of its own, so no fingerprint can tell. [The stored traces do](suspects.md) |

## A fault that only real nodes had

The real network counted bytes in a table of five services, and fingerprints were the sixth. So any backlog older than a minute made the node that took it panic. The simulation has a network of its own, and no real test
cut agents off for that long. A measurement with a cut of 4 minutes found it, before any release. `every_service_can_be_called` now tries them all.
