# What a node's waking, files and calls cost

**Problem.** Files, the network, the catalog and waking were put at 5 to 7 µs a span. The plan was appended logs, standing streams, and pulses outside the log.

## What the profiles say

Shares of four of 16 nodes at full size, on [the worst day](where-the-time-goes.md):

| | Share | Of which |
| --- | --- | --- |
| Page faults and `madvise` | 9.5% | All for [the allocator's policy in a backlog](memory-limit.md), which now follows memory |
| Calls between nodes, both ends | 4.5% | 1.0 in page faults |
| Interrupts that wake other cores | 4.6% | |
| Consensus | 3.6% | |
| Writing blobs | 2.9% | **2.1 in clearing new pages for the page cache,** and 0.3 in syncs. Opening, naming and closing files were under 0.1 |

So an appended log would save about 0.3% of a busy node, for a second format and the reclaiming of its holes. It was not built.
Pulses outside the log would save a third of the commands. But the cost is in the entries, and commands can share those.

## Changes

Six nodes of eight threads share nine cores, with 120,000 spans a second of `production`. Figures are of one node, in each second. One run each, on a loaded machine, where linking alone varied by 12%.

| | Wakes | of consensus | CPU of consensus | CPU of the async threads | Acknowledgement, p50 |
| --- | --- | --- | --- | --- | --- |
| Before | 3,259 | 988 | 125 ms | 214 ms | 62 ms |
| Commands share an entry for 20 ms, assemblers step every 24 ms in place of 12, and free space is read in place | 2,629 | 546 | 79 ms | 201 ms | 75 ms |
| The same with two async threads, not taken | 2,243 | 496 | 88 ms | 229 ms | 90 ms |

The column of consensus is the first change's by itself. Assembling and encoding fell from 151 to 134 ms, which may be the second's, or noise.
Fewer async threads wake less, but saved no time that showed, and one that waits for the books' lock would hold up half of the network.

That leaves 0.28 cores a node at this load. It is nearly all fixed, so it would be about 0.55 µs of a span on a node that has a sixth of the peak, against a floor of 0.1. The bytes' own cost comes on top.

## Starting

Sixty idle nodes share eleven cores, twice each. P-256 keys, joiners that ask only a few founders, and shared entries were measured together. A hundred were not run.

| | Until all work | CPU until then | Idle CPU of a node, in each second |
| --- | --- | --- | --- |
| Before | 14.2 and 14.8 s | 124 and 121 s | 104 to 105 ms |
| Now | 11.4 and 8.7 s | 76 and 70 s | 83 to 89 ms |

## Not solved

At twice the capacity, sealing should stay at 90% of it. Three nodes of one core were offered 310,000 spans a second, on a loaded machine, and sealed between 20,000 and 108,000.
A fifth of the requests were in time, and none in the worst 10 s. Fresh traces came about every 10 s, and once after 13. Linking took 48% of the time and assembling 13%, with 2.6 of the 3 cores busy.
