# From a sealed tree to its commit

## The problem

From sealing on, a span cost about 3.5 µs at a fifth of `production`, and 170 bytes between nodes. Encoding took 1.8 µs of that, and merging 1.2.
A sketch with 64-byte rows, which committed only what had been decided and encoded once in 5 s, took 0.35 µs.

Figures are ns of one thread's CPU for a span, from `measure_path`, in the dev profile without debug assertions. The 32-core machine had a load of 60 to 120, so like runs differ by 20% and a quiet machine's would be lower.
**A fifth** is `production --probes --scale 0.2`, and **full** has all 2,400 hosts. Their load is thinned until one member's commits have the size of one node's among six: 21,000 and 108,000 spans.

## What was built

| Encoding, in three runs side by side | A fifth | Full |
| --- | --- | --- |
| Before | 1,870; 1,950; 2,030 | 1,880; 1,940; 1,970 |
| The packer drops constants first, and a form takes 56 bytes | 1,710; 1,710; 1,830 | 1,760; 1,800; 1,830 |
| **Rows:** making them, and encoding from them | 1,110; 1,120; 1,160 | 1,050; 1,140; 1,170 |

With the rows came three small changes: contexts that vary are numbered densely, rows are prefetched, and one-byte values are pushed. Together they are within the noise: 1,060 before and 1,090 after at a fifth, in one pair of runs.
Rows give the same digests of traces read back and of roll-ups, at the same size to 0.3%.

**Rows.** A trace becomes rows of 112 bytes in the assembler's step, while it is still in the cache, and is freed there. A row has two numbers: its *source* (instance, labels, address) and its *class* (operation, outcome, form).
The body, the index, the roll-ups and the receipt each work out what they need once for a source or a class, and then index arrays. A roll-up's cells are one array, and their histograms are made at the end.

- **One number for both** was the sketch's way. It has 43,000 values at 240 hosts, so at full size nearly every span would bring its own.
- **Numbers that last across commits** were weighed on paper. They would save making the two tables and asking each class its traits, about 25 ns, and need a sweep and a bound against floods of names.
- **Rows straight from the pieces** would save about 50 ns, by estimate. But sealing and first failures would need all their rules twice, so they still see a short-lived `Trace`.

**No second encoding on a busy cluster.** Merging commits of 21,000 spans took 850 to 1,020 ns, and sent each byte three more times, to go from 23.6 to 19.2 bytes on disk.

| Commits that were merged | Now | Gain |
| --- | --- | --- |
| Large ones of under 32,000 spans, at over 25 bytes each | Only once half of the disk budget is used | All of that merging |
| Two or three just under 256 KiB, among larger ones | Never | On three live nodes with commits of 12,000 spans, merging fell from 1.9% of the profile to nothing, and bytes between nodes from 252 to 214. That is one run each, and other changes came between |

The first rule's first form went by a run's mean size. That hid small segments among merged ones, and two tests failed.

## Skeletons, and one segment in 5 s: not built

A commit would record only parents and doubts, in about 5 bytes a span, and its node would answer from memory until it wrote one segment for 25 commits. Its gain is that of large commits, which needs no code to measure:

| A fifth, with a commit every | 100 ms | 200 ms | 1 s | 5 s | Full: 200 ms | 1.4 s |
| --- | --- | --- | --- | --- | --- | --- |
| Encoding from rows | 1,200 | 840; 920; 930 | 670; 720; 750 | 600; 620; 650 | 840; 890; 910 | 680; 680 |
| Bytes a span | 26.9 | 23.6 | 18.7 | 16.6 | 20.2 | 17.1 |

I had expected half of the time to be each commit's dictionary and roll-ups. It is a third at a fifth, and under a quarter at full size. A first run gave 1,280 for 5 s, while its shell had a low priority.

| Design | CPU, against 1,150 ns | Bytes between nodes, at a fifth and full | Against it |
| --- | --- | --- | --- |
| Commit, then merge, as before | 950 more at a fifth | About 110; 44 | |
| **Commit once, and never merge** | | 51; 44 | A quarter more disk at a fifth, while the budget has room |
| Skeletons | 300 less at a fifth and about 220 at full size, and an estimated 100 more for the skeleton | 43; 43, by estimate | Packs must outlive their skeletons, also in backups and write-offs. A lost node leaves 5 s of final traces that nobody can read until its heir has built them again. Exports' cursors assume one segment for each commit |
| A plain commit, and one encoding in 5 s from memory | About the same | 130, by estimate | |

So skeletons would save under 1% of a node's time here and 8 bytes at a fifth, and less at full size, besides some reading of roll-ups. That is too little for the riskiest change to the promises. With none, there is nothing to rebuild a trace from, and no such test.

Splicing small parts in a merge, without making their spans, had gained 28% of a merge in an earlier trial. It took 500 lines, and only quiet clusters merge now, so it was left out. Merges use the rows, and take 690 to 770 ns.

## Shorter waits

A trace waits half of the 200 ms between commits. Commits every 100 ms would gain 50 ms, for a quarter more encoding, 3.3 more bytes and twice the files. They would also fall under 256 KiB at a fifth, and be merged. The interval stays.
With prompt agents, three live nodes at `--scale 0.05` made a trace final in 0.70 and 0.60 s at the median, and in 3.7 and 2.7 s at the 99th percentile.

## Distance from the floor

| Stage | Live, of 29 µs on that machine | Offline | Floor, estimated | What is left |
| --- | --- | --- | --- | --- |
| Laying out, first failure | 1.7% | | 35 | Decoding pieces into spans of 352 bytes |
| Rows | 1.1% | 200 | 20 | Two look-ups, which mostly miss the nearest caches |
| Bodies | 4.1% with the next two | 520 | 90 | About 15 values in three passes; 8% of it is zstd and the dictionary's text |
| Roll-ups | | 280 | 45 | Half is writing the pages |
| Index, rows and lists | | 160 | 20 | |

No line of the live profile has over 1%. Of the 214 bytes between nodes, letters take 51 and segments 47. Nearly all the rest are the two copies of packs and checkpoints.

## Not tried

- A step between two index terms wastes 7 bytes when neither is qualified. By estimate that is 1.7 bytes a span at a fifth. It needs a new version of the format.
- Rows are made on the assembler's one thread, after its shards. In the shards they would need a lock or a table each.
