# Spans that may be in traces already

**Problem.** [K4](bugs/K4-write-off-then-resend.md) had been mended nine times, case by case, and still showed. And a span that was in an agent's memory at a snapshot was stored once for each copy.
Both have one cause: a book took a span for new whenever it had no memory of it, also when it could know that its memory was incomplete.

## How K4 was found

About 65 runs of the real scene gave one miscount of 2, and its files were kept. Comparing each host's ledger with its spans in traces showed one trace that was sealed 8 s after the write-off.
Its batch was first in a lost pack, and came again 0.1 s after the takeover. The books gave up what *arrived* before the takeover, where they had to doubt what was *sent* before it.

The real scene loses blobs by luck. The simulated one chooses them: the last second's packs, with the checkpoints, that second's receipts or both, and in half the seeds some traces. It doubled spans in
10 of its first 24 seeds, up to 98 of them. Nine had agents that still ran, which the real scene never tried.

## The rule

Whenever receipts cannot account for a period and batches of it are unknown, the book keeps that period. A batch that may have been sent by the time of the last unknown one is a **suspect**, whenever it arrives.
A suspect's span is linked only if all traces of the period are there and lack it. If some are gone, it is written off and counted.

"May have been sent" is a bound and no guess: the cut, less its anchor's uncertainty and a second. A starved agent's cuts were 1.7 s ahead, and half its round trip bounds that.

| Option | Outcome |
| --- | --- |
| Ordinals that follow from the stream and the agent's count | On paper. Receipts would survive lost packs, but not a lost checkpoint, and every format changes |
| Number everything anew after any lost pack | On paper. It deletes three special cases, but a pack and a segment that are lost together would then cost all pending spans |
| Store a suspect that the remaining traces lack, and correct the total | On paper. It loses less, but whoever follows the export gets the span twice |
| Bound the doubt by the lost packs' bytes | On paper. Unsound: the feed's last arrival of a host can itself be an old repeat |
| Go by the cut alone | A backlog of 25 minutes would be acknowledged and then given up |
| **The cut, and the agent says what it has never sent** | **Chosen.** A section of 14 bytes, only with a backlog |

With the rule, 120 of 120 seeds have no double and an exact count. The price, in the six seeds with running agents and lost traces: 146 to 253 of about 2,200 spans are given up. Before, 54 to 90 were, and 45 to 98 were doubled.

Reading for the rule found five more ways to a wrong ordinal. The first two have tests of their own; the others were mended by reading.

- The count of missing spans believed a cut that lay ahead.
- Ingest leaves out batches that it knows to be taken. If their pack was lost, the next batch got their ordinals.
- Two streams that ship side by side had their order in a lost pack guessed.
- After a lost checkpoint, a second heir believed the first heir's receipts, though the catalog's account could have changed between them.
- A checkpoint that was lost during a loan looked at no traces at all.

A sweep of 400 ordeals then showed the first rule to be too wide. It doubted all that was sent before the takeover, so a checkpoint that was lost during a loan cost the backlog of the outage too: 262 spans of seed 10400108.
Their batches left no hole in the host's coverage, and 31 of their callees passed for complete requests from outside. Only lost packs and the time before the feed are unknown now, and batches that are given up leave a hole.

Two more seeds of that sweep had nothing to do with the write-off. Only the processes that saw a host's first contact knew its time, so a new node blamed `caller_missing` for calls that nobody had waited for. The catalog now keeps it.
That left 6 of the 15 wrong traces of seed 10400366, where a later call "proved" that a connection through a virtual IP led to no agent. Such a proof no longer reaches back to before the host's first contact. Other changes have reshuffled that seed since, so no test fails without this.
Seed 10300136 left one span pending for ever. A new linker whose only batch was written off skipped the matcher, and with it the spans that the checkpoint had kept.

## Snapshots

A branch's first batch bounds the snapshot on the host's clock. The branch's spans that began by then are suspects, and so are those of the streams that it may be a copy of, since a clone can end an open span first.
When the first one ends, the linker reads the host's pending spans and the segments with traces from around the snapshot, and keeps their ids and starts. The first in the feed wins, so every owner decides alike.
An express lane does not know what is pending, and leaves suspects to the main one.

| Option | Outcome |
| --- | --- |
| The agent notices | Only some hypervisors tell a guest, and the original must not drop them |
| Count all that began before the branch's first cut as unverified | It gives up about 250 ms of new spans at each revert, and every open span that the original never finished |
| Ids alone | Copies go on from one counter, so they give the same ids to different spans. With the start they differ |

## Beside a present that goes ahead

A model that had not written the code read it beside [shipping ahead](shipping-ahead.md), and named four scenarios. All four were real. No scene had combined the two features.

| Scenario | Before | Cause, and what changed |
| --- | --- | --- |
| Receipts and traces are written off during an overtaking | The present's 10 spans stayed pending | Only one of the book's two queues was given up. Both are now, and the book keeps a hole for each, where the later would have replaced the earlier |
| A second write-off while an agent is away | 7 sealed spans were linked again | The book kept one period. It keeps 16, each with its own suspects |
| A reverted agent overtakes before its next cut | 161 spans stored of 158 | Its old stream had only repeats, so no branch showed. It now ends that stream with a **parting**: a greeting with the cut of the new stream's first batch. The book also remembers which stream followed which, since the branch shows last |
| The same, after the original overtook too and never shipped its backlog. Found in mending the last | 162 of 159 | The original's parting never came, so the copy's was no branch. A stream's second successor now counts as a snapshot at the time of the first |
| A backlog comes after 10 minutes of silence, or before any of the present | 90 s and 88 s shown as lost | What has not come is now worked out for each status. The parting tells a change of stream from a restart |

| Option | Outcome |
| --- | --- |
| Join the two write-offs' periods | On paper. It reads all traces between them, and once the first has expired every suspect of the second is given up |
| Change streams one batch later | On paper. It parts copies as well, but delays the present by 250 ms, and a small backlog would end before its successor is heard |
| Change later only if the answer shows that the machine stood still | On paper. It misses an original that overtakes while its copy does not |
| Take copies out of the request counters | On paper. A counter cannot fall, and a debt that later requests pay off would hide a later failure |

The snapshots have a scene on a simulated cluster, with a model of the agent. The others have tests of the books alone.

## What the agent now tells

Four cases were left. Each has a scene on a simulated cluster, which was run with its mend switched off.

| Case | Without | With | Mend |
| --- | --- | --- | --- |
| The original overtakes and never ships its backlog, and a copy ships it in order | 197 spans stored of 194 | 194 | The present says from which batch on its backlog is unsent, and the backlog's shipments name the parting. Such a batch that names none is another machine's |
| The same with the two exchanged. Found in mending the first | 197 of 194 | 194 | The cluster has a batch that the present says is unsent |
| Services' counters, after two reverts | 113 requests of 107 | 107 | Ingest notes when a batch's oldest span began. If a snapshot may hold that, the batch's counts wait for the linker, which takes the copies out |
| The first copies' traces have expired | 3 too many, unsaid | `possible_copies` is 5 | It cannot be known. The two others began between a revert and its first cut |
| A restart, and a write-off of a checkpoint and a segment | 1,204 of one host's spans given up | 16, which had been sent | The spool notes where its unsent batches begin |

| Option | Outcome |
| --- | --- |
| Take every overtaking for a snapshot | On paper. After a cut of the fleet, each host would read the whole backlog's traces |
| Take a backlog from another run for a copy's | On paper. So is a restarted agent's, and a shipment that a slow node held up |
| Count a reverted host's requests at linking from then on | On paper. Its counters would lag in every later overload |
| Release a batch's counts when that batch is linked | On paper. The twin that was counted at once can be linked later, behind the backlog, and is then the one that is dropped. So the counts wait for all that the book held |
| Keep the ids of expired spans | On paper. 16 bytes a span for as long as a snapshot may be old, which defeats retention |
| Put "unsent as of now" into each frame | On paper. It needs no extra write and is never untrue. But it says nothing of the time after the last frame, so it fails if the pack is lost later |
| **A note of its own, changed before the batches leave** | **Chosen.** One synced write for each shipment of a backlog, and none in steady running. The previous release removes it as a torn file, so a rollback leaves no stale one |

A review then pointed at a host whose greeting and batches were all in lost packs. It had no book, so its receipts were passed over, and its repeat was stored again: 97 spans of 50.
Every host that the catalog knows now gets a book when a pack is lost.

The first scene for the note passed without it. With every agent cut off the feed stands still, so a lost checkpoint doubts nothing after the cut. Half of the agents must go on.

In the exchanged case the snapshot may lie anywhere in the backlog, and the look-up reads all of that time. It is dropped once the backlog is in, since a branch then dates the snapshot to seconds.

## What stays

- **A limit.** The original shipped the span and its trace has expired; or it was switched off while the span was open, and that trace held another. Both leave the same cluster and the same shipment. The copy is stored, so it is in one trace, and `possible_copies` bounds what `captured` counts twice.
- Ids repeat between copies until a batch after their first answers. That shows more cluster time than uptime to have passed, and the agent skips up to 2^46 numbers at random. Only bits of each span's own start could part them sooner,
  at about 3 bytes for every id and every reference to one. Giving a branch other ids in the cluster would store spans otherwise than they were sent. No real machine was copied.
- The look-up reads whole segments: seconds of the whole cluster's traces for each reverted host, and up to a minute's after a lost checkpoint. Its cost at the peak was not measured.
- **A limit.** A disk's note says that a backlog was never sent, and packs, receipts and traces of a later time are written off. Either the host rebooted, and the lost blobs held other hosts' spans. Or it shipped that backlog into them, and is back with an old copy of its disk.
  The cluster and the shipment are the same, unless a remaining trace has one of its spans. What those lack is stored, and [counted as `possible_copies`](bugs/L16-two-doubles-of-the-mends.md). Giving it up would lose all of it in the first, far likelier case.
  A disk that fails from before a shipment until a crash is such an old copy.
- Until an upgrade from `f070e7d` is finished, copies are stored and counted as `possible_copies`. The earlier form of a pack has neither anchors nor the chain, so it cannot date the snapshot. A node of `f070e7d` counts nothing.
