# What a span costs from its fragment to its segment

**Problem.** One more span should cost 2.35 µs outside linking, half of `f070e7d`'s. Assembly, segments and merging were 3.3 of the 4.7, and spans have gained facts, ids and labels since.
A seat must also assemble 620,000 spans a second with no single loop as its limit. **Both are missed.** On real nodes assembly and encoding together fell from 3.4 to 3.1 µs a span, and at that rate a lone node's assembler is busy all the time.

## Where it went

`production --probes --labels`, on an Intel Xeon virtual machine with two runnable threads for each core. The floors are estimates.

| ns a span | measured in | before | after | floor | the floor's basis |
| --- | --- | --- | --- | --- | --- |
| Segment, index, roll-ups | one thread, commits of 120,000 spans from 2,400 hosts | 1,640 | about 1,050 | 220 | 16 values and two tallies |
| of which packing | | 400 | 240 | 60 | one pass, at 10 cycles a value |
| Join, gather, seal and lone spans | `measure`, 96 hosts, two seats | 1,840 | 1,750 | 250 | five overlapped misses, and 120 bytes written and read |

Three real nodes at 61,000 spans a second each also merged every commit, and so encoded each span twice. From 160,000 a second on, commits are too large for that.

## Changes

Each pair ran side by side. The segments' bytes were identical throughout.

| Change to encoding | before, three rounds | after |
| --- | --- | --- |
| A span's facts are split inline, and its operation remembers its forms and contexts. They had cost 11 calls by pointer, and a look-up by hash for each value | 1,622; 1,642; 1,657 | 1,456; 1,467; 1,573 |
| `put` only appends. Ranges are found in a loop of their own, constant contexts are dropped before writing, and the bit writer stays in registers | 1,456; 1,467; 1,573 | 1,270; 1,260; 1,165 |
| Keys and callees are indexed while the trace is in the cache, the next trace is prefetched, and labels are not split into pairs | 1,036; 1,036; 1,178 | 1,082; 1,050; 907 |

The last row is within the noise, though the functions that it aimed at lost about 140 ns in the profile.

| Change to assembly | before | after |
| --- | --- | --- |
| A span's form is a number of the glossary, and the readers stay in registers. Each pair shared one core | 1,744; 1,930 | 1,654; 1,837 |
| Its bytes between two seats | 40.3 | 39.5 |
| Steps go to four shards' threads from 6,000 letters, not 40,000: all CPU, among 480 hosts | 1,653 | 1,834 |
| Fragments are freed on another thread | | not timed |

With that threshold a seat's own loop keeps 16% of the work, and 11% among 2,400 hosts. Since the threads add a tenth, it applies only above about 300,000 spans a second on a seat.

## On real nodes

`scripts/measure_nodes.py` with `production --probes --labels`, alternately on a quiet 32-core AMD EPYC machine, in seconds 22 to 34. These are mean costs, not marginal ones, and `f070e7d` was not run beside them.

| | `672564c3` | with these changes |
| --- | --- | --- |
| Three nodes of 8 threads, `--scale 0.2`, 640,000 spans a second: µs a span on the threads that assemble and encode | 3.35; 4.01; 3.44 | 3.11; 3.09; 2.98 |
| The assembler is busy, % | 48; 56; 48 | 49; 47; 45 |
| Bytes a span between assemblers | 52.0; 53.0; 52.8 | 50.2; 50.1; 50.5 |
| One node of 16 threads, 2,400 hosts, `--load 0.2`: thousand spans sealed a second | 676; 668; 674 | 657; 595; 609 |
| µs a span on those threads | 5.5; 5.3; 4.1 | 5.8; 5.8; 5.3 |
| The assemblers of its two lanes are busy, % | 123; 124; 85 | 110; 102; 94 |

The lone node held 13 to 20 GB, so it was probably still behind from its cold start. It sealed fewer spans after the changes, and each cost more. Its backlog was not recorded, so that may be a loss from the lower threshold for threads.

That was then measured in one build, with the threshold switched alternately, in seconds 30 to 45. It stays, since it lost nothing. The ranges overlap, so no gain is shown either.

| | Threads from 40,000 letters | From 6,000 on a busy seat |
| --- | --- | --- |
| Thousand spans sealed a second | 481; 619; 685 | 647; 696; 653 |
| µs a span on the threads that assemble and encode | 6.5; 5.7; 4.7 | 5.9; 5.2; 5.4 |

In all six the backlog's age grew by a second each second, so the node never worked off its cold start.

## Not solved

- A lone seat takes a pass for each level of a tree, and most of those are too small for threads. Its loop was not profiled.
- Spans are still decoded into traces of about 290 bytes a span, which have left the cache when they are encoded. Packing straight from the pieces would save that, but the first failure, the receipt and the roll-ups all read traces.
- Reading a letter takes about 60 ns, probably because each number's place depends on the one before. Widths in one opening word would need a new format.
- The packer makes three passes. Codes kept from the last commit would need one, and an escape for values that do not fit.
- Letters are still about 50 bytes a span between three nodes, and small commits are still merged.
- Searches and look-ups were not changed. On the worst day the query threads' time is nearly all roll-ups, and an empty search of the past asks for one.
