# A node's work among 6 to 100

**Problem.** Nothing frequent may go from every host to every node, and a node's fixed costs must stay small beside its spans. [Cohorts](cohorts.md) had replaced hosts' progress by a few watermarks a seat. But those and the
horizon move in nearly every step, so each seat still called every peer 20 times a second. At 50 nodes that was four fifths of a node's packets, by the count of steps.

| Option | Result |
| --- | --- |
| A seat subscribes to the progress that it waits for | Not built. Any user's request waits for all hosts, so every seat with traffic would subscribe to all |
| Rarer surveys and horizons | Not built. It delays proofs under load too, when every step has letters for every peer anyway |
| Progress rides on the next letter, and goes alone only after 5 ms for each seat beyond nine, or 200 ms (`e5eb062a`) | Taken. A first horizon, one that falls, and news of a single host still go at once |

## Measured

Real nodes with TLS and data in memory, on one quiet 32-core AMD EPYC machine. The fleet is 240 hosts with about 4,700 spans a second. Each column is one run of 10 s.

```sh
python3 scripts/measure_nodes.py 6 12 25 50 100    # in a network namespace
```

| The median node, each second | 6 | 12 | 25 | 50 | 100 | 50, before | 100, before |
| --- | --- | --- | --- | --- | --- | --- | --- |
| CPU, ms | 192 | 194 | 154 | 155 | 222 | 245 | 265 |
| the same on the busiest node | 274 | 383 | 434 | 565 | 722 | 726 | 625 |
| Packets sent, in the mean | 1,594 | 1,612 | 1,402 | 1,220 | 1,540 | 2,488 | 3,455 |
| Its assembler's calls, kB | 65 | 50 | 39 | 34 | 58 | 70 | 126 |
| Its calls for blobs, kB | 492 | 276 | 144 | 65 | 37 | 67 | 49 |
| Its calls for the catalog, kB | 17 | 13 | 11 | 10 | 79 | 10 | 86 |
| the same on the busiest node | 584 | 1,516 | 3,242 | 5,702 | 3,002 | 5,353 | 2,252 |
| Log entries applied | 147 | 260 | 370 | 713 | 1,070 | 696 | 1,007 |
| Memory, MiB | 144 | 152 | 171 | 226 | 382 | 239 | 396 |

Calls are counted in the simulation, by the `traffic` example with 2,400 nearly idle agents. They are those that the median node makes or answers.

| Calls a second | 6 | 12 | 25 | 50 | 100 |
| --- | --- | --- | --- | --- | --- |
| Assembly | 419 | 538 | 587 | 791 | 1,157 |
| All | 693 | 834 | 907 | 1,013 | 1,327 |
| All, on the leader | 1,299 | 2,323 | 4,208 | 7,440 | 9,873 |

## The law

With N nodes, each has:

| | grows as | at 200, estimated |
| --- | --- | --- |
| Assembly's calls, idle | 5 N a second each way, from 50 nodes on | 1,000 |
| The same under load, by the rule for steps and not measured | 20 N | 4,000 |
| Log entries | 14 N a second from 25 nodes on, and fewer when idle seats skip commits | 2,400 |
| Memory | 125 MiB + 2.5 MiB N | 630 MiB |
| CPU, idle | 0.15 to 0.2 cores up to 50 nodes, since timers stretch; then about 0.09 + 0.0013 N | 0.35 cores |

No term is in proportion to the hosts. The leader makes about 140 N calls a second until [relays](log-relay.md) take over, beyond 64 nodes.

## Not solved

- A host in no cohort, because it is hot, has a backlog or is over 6 s late, is still told to every seat with each batch. So is every host once after each change of view.
- Under load every seat has letters for every other in each step. Beyond about 200 nodes they should go in two hops, and pulses should leave the log.
- With three or four runnable threads for each core, clusters of 50 and 100 did not come to work within a minute. In the one that was profiled, the largest cost was the elliptic curves of TLS handshakes.
