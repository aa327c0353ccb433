# Why traces were late on idle nodes

**Question.** On twelve nodes the worst day's median trace took 4 s, while a quarter of the processors idled. One machine holds a fifth of the fleet, where the median is 1.2 s. What do the nodes wait for at full size?
The runs recorded each stage's busy time, each thread's time and waits, each machine's stolen time, and profiles. Nodes and the five generators were virtual machines with 8 EPYC cores.

**Answer.** They wait for the one or two machines whose hypervisor takes 3 to 5 of their 8 cores. No stage on one thread was full on a sound node, and no host was too hot for a thread.

| Cause | Evidence | Mend |
| --- | --- | --- |
| A robbed node keeps its share | Its assembler's step took 333 ms, against 25 on the others | [Capacity follows stolen time](slow-machines.md) |
| A step waits for the pool's threads to wake | | The caller takes shards too. The median step went from 25 to 16 ms |
| A call to no agent waits for every host, until its own worker has proven that connection | 15 to 25% of traces took about 7 s. More workers each see a connection more rarely | Workers share their proofs. On one cell with 12 workers, traces over 6.3 s went from 21.9 to 15.0%; one worker has 10.1% |
| A late agent's host was linked last, and held its spans back once more | | It takes its turn, and announces what it holds. Not measured by itself |
| Every merge made each search digest the segments again, all at once | Searches of 8.8 s late in a run | Digests are kept by content, and made once. The slowest search took 1.2 to 1.6 s |

## The runs on the way

`bench --worst-day --probes`. Each failed. The machines differ from run to run, so no two rows are a fair comparison.

| Build | Nodes | Seed | In time | Spans per CPU second | Seen |
| --- | --- | --- | --- | --- | --- |
| `297947ff` | 12 | 6102 | 84.9% | 53,500 | One node lost 4.2 cores. Final after 5.5 s at the median |
| The same, linking at idle priority | 12 | | 6.2% | | Two nodes lost 4 to 5 cores, and the rest were half idle |
| The same, with three scheduling policies | 12 | | 31.6% | | They were the least robbed of 15, and then three of them were robbed |
| Capacity by steal | 12 | 6102 | 98.6% | 60,300 | 2.9 s at the median |
| The same | 12 | 6103 | 95.8% | | A sound node was set aside twice |
| And digests | 12 | 6103 | 97.8% | 61,900 | Two nodes lost 3.4 to 4.5 cores |
| And shared proofs | 12 | 6103 | 31.8% | | Generators lost up to 75% of their time. The nodes' logs were lost, so it is **untraced** |
| The same | 14 | 6103 | 98.96% | 52,500 | The catalog's leader lost 3 cores |
| The same, without probes | 12 | 6104 | 40.1% | 28,300 | The processors were full, half of them with linking |

## Where the time goes

On `297947ff`: linking 41 to 43%, assembling and encoding 25%, queries 16%, and the network, files and the asynchronous runtime 16%. The kernel has a fifth of all that.
Half of the kernel's part is interrupts that wake a sleeping core, which are dear in a virtual machine. The lent network's tunnel takes another 0.7 to 0.9 cores of each machine.

## What did not help

- **Linking at idle priority** cut the other threads' waits four to six times. But any neighbour on a shared machine would starve the linkers, and a process cannot undo it without privileges.
- **Shorter slices and nice values** changed nothing.
- **Picking machines** by a test of 4 s. The steal moves.

Standing streams, appended logs and heartbeats outside the log were not built. All replacing of files is 3.3% of the profile.

## A hundred nodes

**Question.** Do 100 nodes of one core come to work within 30 s, and what does an idle one cost? One machine cannot give each a core. One run, on the last build of the table above.

All started in the same second. All were in the view after 7.9 s, and the last had heard of it after 9.3 s. Twelve took 3.4 s.
But they did not all stay: in the next 65 s there were 16 more views, of 97 to 100 workers. Five machines lost a fifth of their time or more to steal, and the median one 4%. Whether those were the ones that lapsed was not checked.

| Idle, over 25 s | Among 12 | Among 100 |
| --- | --- | --- |
| The median node's share of a core | 7.3% | 7.2% |
| The busiest node's | 16% | 18% |
| The median node's memory | 114 MiB | 283 MiB |

## What is left

**Question.** On 16 nodes only the traces around the leader's loss are late. Do more nodes shorten the takeover enough, and what multiple of the peak do 40 hold?

[The four runs](../docs/reference/performance.md#the-worst-day-at-full-size) were of `905d7fe1` with these mends, on seeds 7203, 7201, 7204 and 7202 in the table's order. No size passed once, so none was run three times.

- **The takeover.** On 16 nodes there was a new leader 0.8 s after the pause and a new view after 1.5 s. One heir had its hosts after 2.0 s, and the horizon moved again after 3.8 s.
  A trace that waits about 7 s for a late agent has only 3 s to spare. So 6% of the requests of seconds 45 to 55 were late, and on 24 nodes under 2%. The heirs' last 1.8 s are the first thing to cut.
- **Twice the peak on 40 nodes** (seed 7205) had late traces throughout, and not only at the loss. That is untraced. Five times was not run: at 44,500 spans per CPU second it needs 350 cores, and they have 320.
- **Half of the allowed misses are spent beforehand.** Requests marked `agent_dropped` are 0.4 to 0.5% in each run that kept up.
- **Overload feeds itself.** On 12 nodes, four were robbed at once and one of them was set aside. The backlog then grew to 107 s, while sound nodes had 0.5 to 2 cores idle and a span cost 70% more than in the best run. Why it cost more is untraced.
  Both runs of 12 with shared proofs collapsed, in the two largest borrowed clusters. Before any mend, two of three did. No run tells whether the proofs have a part in it.
