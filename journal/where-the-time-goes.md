# Where the time goes

## The question

One machine runs a fifth of the fleet, where costs that are fixed for each node hide those that grow with the fleet.
So before any work on speed: at full size, which stage takes the processors, what do the nodes wait for, and why are the last traces last?
The release failed on 16 nodes of 8 cores, so that is the smallest size at which a profile shows steady work and not a backlog. Five generators carry the load.

## Before the work on speed

`6f52dcc6`, a release build with frame pointers. One worst day with `--probes` at full size, seed 6101: 371 million spans from 2,400 hosts in 120 s.
Sixteen nodes and five generators, all 8-core AMD EPYC virtual machines, with TLS and a tunnelled network. Each machine's `/proc` was read every second, and four nodes had 14 s of `cpu-clock` stacks taken in the calm and in the incident.

**It failed: 10% of requests were in time.** I had expected the release's 98.5%. But these machines' hosts took 14% of their processors away, and 49 to 64% of one node's. Two generators lost as much, and fell behind by up to 0.8 s.

| | Took | The limit | How the limit is counted |
| --- | --- | --- | --- |
| The whole day | 23% was sealed 30 s after the load | 120 s, and one trace's time | The load is open |
| Processor time | 8,800 s by then, or 24 µs for each span offered | About 2,200 s, or 6 µs | 1 µs to decode, join, move and encode once, and 5 for today's matchers at their best |
| Bytes between nodes | 192 a span offered | 129 | Two more copies of packs and segments, and one move |
| An acknowledgement, p50 and p99 | 0.67 and 6.9 s | 0.05 s | Half a pack's interval, a sync and a commit |
| A final trace, p50 and p99 | 8.6 and 149 s | 0.3 and 5.1 s | The last record's arrival, and ten steps. Agents are up to 5 s late |
| A look-up, p50 and p99 | 36 and 296 ms | 5 ms | Two round trips |
| A search, p50 and p99 | 0.37 and 1.9 s | 20 ms | The same, and one index on each node |

The job is a stream, so no machine finishes a phase. The table gives the idle cores, of 8, of the node in the middle, of the second busiest (90%) and of the last. The shares are means of all living nodes.

| Seconds | Idle cores: middle, 90%, last | Computing | Kernel and network | Waiting for disk | Taken by the host | Idle |
| --- | --- | --- | --- | --- | --- | --- |
| 2 to 20, cold | 1.4, 0.9, 0.5 | 40% | 20% | 0% | 15% | 24% |
| 20 to 45, calm | 2.2, 1.1, 0.5 | 40% | 17% | 0% | 14% | 29% |
| 58 to 80, the incident, without the leader | 1.8, 0.5, 0.4 | 47% | 17% | 0% | 14% | 22% |
| 80 to 120, after it | 3.4, 1.1, 0.4 | 33% | 13% | 0% | 15% | 38% |
| 125 to 164, the backlog alone | 5.0, 1.5, 0.7 | 23% | 11% | 0% | 11% | 56% |

A node sent 16 to 45 MB a second, and its disk was busy 3 to 30% of the time.

**Why the last were last: one slower machine, and all the others waiting for it.** The same node had no idle time in every phase, while the others came to idle more than half of theirs with 285 million spans unsealed.
Every trace of any size passes through every seat's sectors, and no seat links far ahead of the slowest. Nothing relieved it: seats get work by their nominal cores, and a slow node is set aside only while the middle one is within 3 s of the clock.

| Share of the four profiled nodes' time | |
| --- | --- |
| Linking | 38%: the search 14, the flow 12, the passes around them 6, decoding 2 |
| Joining, gathering and sealing | 21% |
| Encoding segments | 5% |
| Checking packs | 1.4% |
| Network, files and stage loops | 16% |
| Queries and watching | 12%, of which 3.3 is each search's look at every host for each late agent |
| Consensus | 3.6% |
| *Within those:* page faults and giving memory back | 9.5%, since a node that is behind gives up huge pages and frees at once |
| *Within those:* interrupts that wake other cores | 4.6% |

So there are three things to do, in this order: give a seat work by what it gets done; stop an overload from making each span dearer; and give the machines less to do, linking first.

## What the mends of wrong answers cost

Before any work on speed, `0bafb08d` and `0b755a54` ran in turn on a 32-core AMD EPYC virtual machine that ran nothing else, each with its own `bench`:

```sh
TMPDIR=/dev/shm scripts/bench-pinned 6 4 --worst-day --probes --scale 0.2 --seed 9923
```

| Seed | Spans per CPU second | In time | Links right | p99 to final | Damaged requests marked | Verdict |
| --- | --- | --- | --- | --- | --- | --- |
| 9923 | 48,700; 43,400 | 99.67; 99.56% | 98.96; 98.79% | 7.2; 7.3 s | 66 of 70; 49 of 54 | Both pass |
| 6207 | 42,300; 40,300 | 99.53; **98.49%** | 98.38; 98.48% | 8.0; 10.3 s | 24 of 24; 32 of 33 | The newer fails |
| 9911, while the host withheld 610 and 490 CPU seconds | 28,100; 35,000 | 50; 65% | 98.89; 98.77% | 42; 21 s | 30 of 30; 44 of 45 | Both fail |

So a span costs 5 to 12% more, on the two fair seeds. The late traces of seed 6207 follow the leader's loss, and were not traced. Each of the newer runs declared just one incident, the true one.

## After the first work on speed

`9bed387f` ran beside `0bafb08d` in the same way, on new seeds: 60,900, 68,200 and 65,800 spans per CPU second, against 39,200, 41,900 and a starved 27,800. It passed all three runs, and the release none.
The first of those release runs had a backlog, which makes its spans dearer. Against its best run above, on another seed, the gain is a third.

**On seed 3301 the busy instances' links fell from 97.5 to 93.9%,** while they rose on the other two. That was not traced. The first suspect is that [a crowd now starts with the flow and stays there](second-opinions.md).

## Twelve machines

With the first work on speed, how far is the worst day from passing at full size, on 12 machines of 8 cores? One machine cannot say, since it runs only a fifth of the fleet.

**It fails, with 93 to 96% in time.** That is one run of `84ab1624` with `--probes` on seed 6102, on twelve nodes and five generators. The figures are the ranges of the five parts' last lines, since their files were not kept.

| | |
| --- | --- |
| Spans per CPU second | 52,200 |
| In time | 93.3 to 95.6% |
| Time to final, p50 and p99 | 3.7 to 4.1 s, and 12 to 15 s |
| Links right | 97.7 to 99.1% |
| Queries | In each part one got no answer, or more, and one took over 2 s |
| The eleven lasting nodes, in seconds 10 to 110 | 18 to 33% idle, 16 to 19% in the kernel, and 0 to 10% taken by their hosts |

No node was much slower than the others, so this does not compare with the run on 16. The median of 4 s came with a quarter of the processors idle on average, so the incident's peak or a wait limits it, and not the sum of the work. Which of them was not traced.
Six machines need about 2.4 times this speed.

## An independent check of the promises

A model that wrote none of the code ran `6a0b7c69` five times, with its own agents, readers and checker, while nodes and sites were killed, paused, cut off and emptied. Two runs had a witness, and two a memory limit.
All 714,159 spans were stored once, all 1,323 acknowledged OTLP requests came back whole, and promises 1 to 4 held. Its checker caught nine planted faults. It did not try promise 5, power losses, clocks or retention.
For up to 1.7 s after a cut heals, an export or the status can answer with `Reqpath-Stale` in place of 503.

The fault simulation then found one wrong reason. After an outage with a leap of a day, a call kept its earlier date, and was sealed apart and forgotten. Its request was dated after the leap, and said `caller_missing`.
A span from before a view whose horizon was over two minutes behind now denies no call.

## Against the first version

`marrowgate` must run at twice the speed of `d71c34b`. **`297947ff` runs at 1.03 to 1.16 times.** They ran in turn on a quiet 32-core machine, with `bench --scale 0.3 --seconds 40 --prompt-agents --after 20` on seeds 7411 to 7413:

| | `d71c34b` | `297947ff` |
| --- | --- | --- |
| Spans per CPU second | 66,400; 75,600; 80,500 | 76,600; 78,000; 82,800 |
| Links right | 98.2; 98.3; 98.2% | 98.4; 98.5; 98.5% |
| Time to final, p50 | 1.15; 1.16; 1.13 s | 0.97; 0.99; 0.98 s |
| Time to final, p99 | 1.7; 1.8; 1.5 s | 2.9; 1.6; 2.3 s |

In a small run its traces of under 16 spans were assembled 370 ms after their end, at the median, and those of 32 to 63 spans after 674 ms. That fits some matcher's holding a fragment for one more batch. A commit adds 150 ms.

## What is left outside linking

Shares of 6,006 unwound stacks of `297947ff`, on two nodes with 93,000 spans a second each. Linking had about half. Times are those shares of the run's 12.8 µs, on a crowded machine. Floors are estimates, for rows of 64 bytes and about 50 instructions a value.

| Stage | Share | ns a span | Floor |
| --- | --- | --- | --- |
| Accepting, joining, gathering and sealing | 12.3% | 1,570 | 150 |
| Sockets, files and stage loops | 11.2% | 1,430 | 200 |
| Rows, segments and roll-ups | 9.8% | 1,250 | 175 |
| Queries and watching | 8.1% | 1,040 | 100 |
| Decoding batches, and checking them | 2.5 and 1.5% | 510 | 35 |
| Consensus | 2.8% | 350 | 100 |
| Saving models and checkpoints | 1.9% | 240 | 10 |

Decoding each batch only once would save the check's 1.5% at most. [Skeletons](commits-from-rows.md) would save under 1%. Neither was built.
