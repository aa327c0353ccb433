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

## From 18 µs a span to 8

On the baseline, six machines held 1.24M spans a second at 18 µs a span, and linking was 13 of them. The peak allows 13 in
all. These changes brought one machine from 70,000 spans per CPU second to 112,000:

| Change | Gain | Where |
| --- | --- | --- |
| Cheaper searches in the matcher | a quarter of linking | [matcher-cost.md](matcher-cost.md) |
| Linking twice a second, so that a host's two batches are one round (`24d556a`) | a fifth of the rest, for 0.3 s on the median trace | the same |
| Fragments held as runs of bytes | 26 to 47% of assembling | [fragment-exchange.md](fragment-exchange.md) |
| Large segments left unmerged | 66 of 230 bytes a span between nodes | [compaction.md](compaction.md) |
| Slower steps and packs in large clusters (`8864407`) | a tenth of all CPU on 24 nodes | |

We had estimated 170 bytes a span between nodes. Counting them by service gave 230, and showed what merging cost.

**Tried without gain.** Assembling every 35 ms on half as many shards, and looking at the feed every 100 ms, gave 83,000
spans per CPU second against 86,000 in three alternating pairs (that code was not kept). On one shared disk of
300 MB/s, six nodes at 2.4M spans a second stalled for up to 10 s as the first traces were sealed; with data in memory they did not.

**Rebalancing, wrong twice.** With three minutes between rebalances, a storm left a quarter of the cores idle behind one
node. So we let any lag over 3 s cut the pause to 15 s (`02b0735`). On 24 nodes a new view itself costs more lag than that,
so hosts moved every 15 s for ever, and the lag swung between 3 and 7 s. Twelve nodes at 7.4M spans a second never caught
up. Now only a lag of 6 s counts, and only from 15 s after the view (`8185be3`). The same 24 nodes then settled at 1.5 s.

## The misses, and what limits each

The peak takes six machines with one down; `docs/performance.md` has the figures.

| Miss | Bottleneck | Tried, and what is left |
| --- | --- | --- |
| 150,000 spans per core | In a profile at the peak, linking is 55% of a node, assembling and encoding 27%, and requests, blobs and the kernel 15%. None has a dominant function | The table above. Three batches a round with hurrying would save a further quarter of linking, for 0.25 points and 0.3 s |
| p99 of 3 s to a final trace | Half a second of gathering, half for the matcher's rivals, and up to a second more for a process in doubt leave little room. A trace waits for the slowest node. Each new view holds all traces for 2 to 5 s | The baseline stepped every 50 ms, and its median was 0.3 s lower in two runs of three. That pace cost 3% more CPU at the median of three noisy pairs, and 9% in the quietest. Moving hosts without a new view is not built |
| Look-ups at p99 50 ms | A look-up is 1.4 ms of CPU, but crosses tunnels that carry 100 MB/s of bulk data, between nodes 65% busy. It is 15 to 24 ms on one machine. Queries also wait out an election | A pool of their own, and no wait for the leader when the trace is found. We did not separate the network's share from the scheduler's |
| Acknowledgements within 3 s of a failover | Not found. The election took 1 to 2 s, and shipments then waited up to 6 s. We took that for a regression, but `11abb25` waited 7 to 8 s on the same machines, and 1.9 s on others | Nothing yet. Agents' retries and the new owners' reading may overfill the tunnels; we did not measure them |
| Searches during thinning | Their p99 is met until retention thins the segments being searched, which the small disks forced after 580 s in both long runs. Peers then refused their shares | [Mended](thinning.md). In two more runs at the peak, thinning slowed no search |
| A saturated network | Calls time out, so nodes take each other for cut off, and each new view sends all unsealed fragments again. One run went through 20 views | [Patience that follows late answers, and smaller retries](bad-networks.md) |
| A saturated process | With gaps of 80 ms every search overflows, and the work limit does not bound a cold start: 190 µs a span | [A ceiling on work, and following the order](matcher-saturation.md). Not run again on a cluster |
| `reconstruct` at 200,000 | See [reconstruct-cost.md](reconstruct-cost.md) | |
