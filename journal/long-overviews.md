# Overviews of days, and fifty readers

## The problem

A digest covered 256 commits, which are 9 s of the peak, and thinned segments had none. Six hours were 2,500 digests, and 14 days 7,000 segments more, so both ended partial.
Each open page did all its work again. Nobody knew the true times, since `measure_peak` read the clock of a thread that did no work.

## Long periods

Only the last was built.

| Option | Against it |
| --- | --- |
| Sums by the hour, as blobs | A late spool changes a closed hour. It needs a format, commands, repair and a level |
| Coarser roll-ups when thinning | An old incident loses its seconds, and 14 days are still 7,000 reads |
| Read one segment in many | Not whole, and a short incident is missed |
| **A tree of digests over the order of commits, on the digesters' disks** | Quick only if steps begin at round times. About 2 MB for each two minutes, twice |

A block's digest is used only where no step of the query cuts one of its cells. So the answer is exact whatever is asked, and rounding is only the pages' way of being quick.
Blame keeps the exact period: its first and last steps take up the odd ends. Rounding the start would have let it leave out an incident in the first minutes.

A run's digest is named by its blobs. A block named so would change at each thinning, for ten hours on end. It is named by its commits, their number and their times, which thinning leaves alone and a write-off changes.
A merge across its end changes it too. Forbidding those would have left lone segments that stop their neighbours from ever merging, so such a block is made again.

## A crowd

| Option | Against it |
| --- | --- |
| Keep answers for a second or two, or join one that is under way | A reader could miss a trace that it has just been shown |
| **Share only an answer that begins after the reader asked** | Each waits for up to two |

Four different questions run at once on a node. That number and the 8 s of waiting are guesses.

## Measured

[The manual](../docs/internals/storage.md#fifteen-minutes-of-the-peak) has the table and the method.

We guessed that 15 minutes needed no blocks, and rounded only beyond an hour. With its baseline that overview then read 316 digests, and cost 5.5 s of CPU against 2.4 s for 14 days.
Rounding from half an hour on made it 2.7 s, and the map's 4.3 s became 1.6 s.

A comparison first took 40 s of CPU. That was the measurement's fault: a trace's id led to all 30 names of its segment. Earlier, on one thread, those repeats had filled the answer early, which probably made its 1.0 s too low. It takes 3.0 s.

About a fifth of an overview's CPU is on the answering thread, so more cores will not bring it much under 0.5 s.

## Not solved

- Manifests were not built. Every node still lists every segment, in 38 MB for six nodes: see [the catalog](long-retention.md).
- Nothing here was timed on a real cluster, beside ingest, or with an incident in the period. The repeated past has no traces, so the searches that an overview makes are too cheap there.
- The cost of making blocks' digests was not measured. Thinning's merges cross each block's ends, so each is made several times. After an upgrade, 14 days' take hours, and long overviews are partial meanwhile.
- Answers are shared within a node, and only for the very same address.
- `labels` and Jaeger's Monitor do not round their steps, so days of the peak stay partial there.
- An overview by label took 20 s of CPU. It was not profiled.
