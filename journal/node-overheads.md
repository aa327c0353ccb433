# What a span costs outside linking and assembly

**The problem.** Receiving, copying, storing and serving should take about 1.5 µs a span together.

## Where it went

Three nodes with TLS on six shared cores, 300,000 spans a second, before these changes (e92c81a); 27,000 stacks, unwound. The machine was busy, and a span cost 18 µs in all. A node had a
fifth of the peak's load, so costs that are fixed for each second weigh five times too much here.

| stage | share | µs a span | floor, estimated | the floor's basis |
| --- | --- | --- | --- | --- |
| encoding commits of 35,000 spans | 4.1% | 0.74 | 0.15 | 11 values in three passes, and a tally |
| calls between nodes, the catalog's included | 5.5% | 1.0 | 0.17 | 140 bytes through TCP and TLS at both ends |
| agents' requests | 3.7% | 0.66 | 0.05 | 27 bytes; a request for each 300 spans, of 60 µs or more, is most of it |
| waking, yielding and polling | about 3.5% | 0.6 | 0.05 | |
| the benchmark's exports, of a sixth of all spans | about 3.5% | 0.6 | | |
| merging | 2.0% | 0.35 | 0 | |
| writing blobs, to memory | 1.5% | 0.27 | 0.1 | 130 bytes |
| checking batches | 0.5% | 0.09 | 0.04 | |

On six separate machines, rayon's pool spent 6% of all CPU waking, spinning and yielding.

## Changes

Whole runs differed by 15% on this machine, which hides any one of these. So a gain is a share of the profile, unless it says otherwise.

| change | gain |
| --- | --- |
| Commits of 256 KiB are not merged (faa8e00) | merging's 2%, and 156 to 136 bytes a span between three nodes |
| Jobs run on plain threads (baf49f2) | the kernel's time on the job pools fell from about 2.6% of the samples to 0.9%, together with the assembler's going parallel less often. Not measured apart |
| TLS is read 128 KiB at a time, not 4 (aada779) | `recvfrom` on the async threads fell from 1.3% to 0.8%, in runs of different loads |
| Traces travel in the segment's form (85f2493) | MessagePack and its compression, about 1.7% with the benchmark's exports, left the profile |
| An append with its sync, and a range with its checksums, are one hand-over; a log's folder is synced once (844e522) | not measured: the runs kept their data in memory |
| The packer does not branch on codes (a755f5f) | 452 to 409 ns and 539 to 485 ns a span, as the least of nine, for the same bytes |

Encoding costs 650, 555, 470 and 446 ns a span in commits of 15,000, 50,000, 100,000 and 200,000 spans, before that last change. So five commits a second instead of three
cost about 30 ns at the peak. What is left is flat: a third walks the trees, a quarter packs, a fifth counts roll-ups, and no instruction has 2%. Halving it needs fewer
values a span, which is a new format.

## Tried, and not taken

| option | result |
| --- | --- |
| Two async threads instead of eight | their time fell by 11% against linking's, or 1.5% of all, in one pair of runs. An overview then blocks half of them |
| Two copies of a pack (on paper) | 27 bytes a span less, but the third copy is what lets an acknowledgement pass a slow node |
| Remembering the disk's free space (on paper) | 70 calls a second on a node are 0.2% of a core |

## Build settings

`reconstruct` of 1.3M `marrowgate` spans on one thread, at e6ca74c. The builds ran at the same time on one core, so that they met the same noise. CPU seconds.

| setting | runs | against thin LTO beside it | build |
| --- | --- | --- | --- |
| fat LTO | 6 | 1.0 to 4.8% less | the last step alone took 640 s, on one core; the whole thin build of the workspace took 356 s on five |
| one codegen unit for link, assemble, store, records, pipeline and offline (chosen) | 3 | 1.0 to 3.8% less | no longer: 224 s to build those and all that depend on them |
| mimalloc never gives memory back | 3 | 1.0 to 1.1% less; nodes already keep it for 15 s | |
| no transparent huge pages | 3 | 0 to 3% more | |
| mimalloc keeps 16 full pages | 3 | 0 to 1.7% more | |

The two build settings were not tried together, nor on a cluster. An earlier study had 8 to 30% from both with profile guidance and x86-64-v3, so most of that came
from the last two. A stored profile goes stale with each change and each compiler, and the plain build must run on any machine, so neither is in it.
