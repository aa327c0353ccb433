# What broke at full load

## The problem

At 2% of the fleet on one machine everything kept up, and failover was quick. The first run at 3.1M spans a second, on
six machines of 8 cores, lost nothing but finished only 17% of its traces on time. We ran it with the greedy matcher
on purpose, to see the rest of the pipeline without the dearest stage. The machines were virtual, with tunnelled
networking that gave each 160 to 350 MiB/s and cost them about 20 ns of CPU a byte.

## What we found, in order

| Seen | Cause | Change |
| --- | --- | --- |
| Lag rose to 52 s after the load had ended, through nine views | A node that had just taken over hosts was behind, so it was benched as slow; its hosts moved, and the next node was behind. Whether the others had room was judged from the cost of linking, but assembly was the load | Bench a node only if it is not catching up and no other node's busiest stage is over 50% busy |
| A view in which no assembler ever heard from all others | After a change of view each node sent 220 to 300 MB in one message. The network's limit is 256 MiB, and the refusal was retried for ever | Messages travel in pieces of 4 MiB, and the assembler takes a flood in short steps |
| A rebalance every 30 s, each as dear as a failure | The threshold, a fifth of a node's cores, was far too eager | Two fifths, and three minutes between rebalances |
| A seal took 1.2 s | One thread encoded 500,000 spans, then waited for the commit | Encode on several cores, beside the last commit |
| Lag grew steadily with half of the cores idle | Assemblers sent 135 bytes a span, and the machine with the slowest link set the pace | 58 bytes a span; see [fragment-exchange.md](fragment-exchange.md) |
| 4.4% of all cores zeroed fresh pages | The allocator gave freed memory back within a second | Keep it for 15 s |

With the real matcher, at 40% of the peak, lag still grew to 11 s on 25 busy cores of 48. A link step could cover 2.3 s
of the feed, and a node may run only 3 s ahead of the slowest, which it hears of only when that one's step ends. So the
nodes took turns. With steps of 0.75 s and a window of 4 s, the same load ended with a lag of 0.4 to 0.8 s on 22 cores.

What was left was one host that cost a whole core, since a host is linked on one thread. The matcher now caps an
instance's work, and a node more than 1.5 s behind tells its matchers to hurry.

## Wrong guesses

- We expected the matcher to be the only bottleneck. With the greedy one, the first run still cost 14 µs a span.
- We expected the barrier at the end of each link step to be what idled the cores, and sketched a task per host. The
  trace of step times showed that the gaps were between steps, so that was not built.
- We expected a change of view to be cheap because only moved hosts are linked again. Linking is cheap; sending all
  unsealed fragments again is not, and with agents 5 s late that is about 15M spans. Moving hosts without a new view
  would avoid it for rebalances, and is not built.

## Where the peak stands

The goal is 3.1M spans a second on five working machines of 8 cores: 13 µs a span. It is not met, and the whole peak
has not been run with the real matcher. These runs were on six such machines, with the load made on others and the
query load running. Each was a single run of 45 to 50 s, on code older than the baseline.

| Matcher | Spans a second | Cores used by nodes | µs a span | Lag | Look-up p99 |
| --- | --- | --- | --- | --- | --- |
| Greedy, agents up to 5 s late, before 58-byte messages | 3.1M | 18 to 23 | 6.6 | grew to 6.6 s | 130 to 400 ms |
| Real, prompt agents, before the cap on an instance's work | 1.24M | 21 to 23 | 18 | 0.4 to 0.8 s after 35 s | 66 to 88 ms |

The tunnels took about 0.7 of a core more on each machine. In a profile of the second workload, linking was 13 µs a
span. So the matcher is the bottleneck, and after it the bytes between nodes. The matcher has become cheaper since,
but that has been measured only on one faster machine; see `docs/performance.md`.

Still to measure: the peak for ten minutes with a node killed, twice the peak for five, 3 to 24 nodes, and the
hottest instance. On paper the catalog is the limit at ten times the peak. Each batch costs it about 80 bytes, so
24,000 agents make 8 MB/s, which the leader sends to 59 members: 470 MB/s. That would need members to relay entries,
or agents' reports to be sent less often than their batches.
