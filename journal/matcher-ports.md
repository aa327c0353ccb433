# What the flow has taken over from the search

## The problem

The flow is to be the only engine. Alone it got 96.4% of `marrowgate` against 99.0%, and 93.3% of `production`'s storm with evidence against 95.6%. By service the loss is in few places.

| where | flow | contest | cause |
| --- | --- | --- | --- |
| the busy Go process: half of the storm's gap | 70% | 91% | bursts of dozens, answered in reversed runs |
| three callers of the slow database: a fifth of it | 69 to 78% | 85 to 97% | a full pool |
| `marrowgate`'s `rules` | 41% | 97% | a call and then a wait, learned as a wait and then a call |
| its `planner`; its `ledger` | 95%; 89% | 99.8%; 97% | not traced; a wait before an optional call |

Figures are single runs of the `replay` example in the dev profile, at a load of 35 to 100 on 32 cores, so costs are good only as ratios. Seed 902 was tuned on, and seed 2 was used for the last two steps.

## Pools

The flow alone, on one service's spans with evidence. The last two columns are recordings of real Node with `pg` and probes.

| step, each on top of the last | `booking-status` | `rail-history` | saturated | paced |
| --- | --- | --- | --- | --- |
| before | 68.2 | 77.4 | 64.9 | 63.8 |
| a fluid queue, which each input fills by the belief that it is unanswered. **Dropped** | 75.4 | 71.5 | 64.9 | 63.8 |
| whole inputs, counted by timing alone; a request that gives up marks the head | 86.5 | 81.3 | 64.9 | 64.7 |
| no input is left out for its place in a plan, unless that is known to wait; one pool at a time | 92.1 | 91.3 | 64.9 | 63.8 |
| ten times the weight for inputs far from the head; no jump to a named call's input; queued calls are not kept for a claim | 95.3 | 92.2 | 67.9 | 70.5 |
| an open request's time of reading may be over 2 s ahead; unseen times are guessed from the neighbours' | 95.7 | 92.6 | 68.4 | 72.7 |
| responses vote for a shift of the head | 95.3 | 92.5 | 86.3 | 71.4 |
| no input is left out at all | 95.3 | 92.5 | 97.9 | 71.4 |
| a call counts as a sibling only if that is its best explanation | 95.2 | 92.5 | 97.9 | 84.0 |
| no call is kept for a claim while there is a queue | 95.2 | 92.5 | 98.0 | 89.9 |
| order and connections, as learned in calm, say nothing of a queued call | 97.1 | 95.4 | 98.0 | 90.2 |

The fluid was the design that we believed in. It fails by feedback: after one slip the labels disagree, so prompt edges lose their belief and their inputs pass for waiters.
Every filter that leaned on labels or plans failed in the same way. A dumb count that is exact beats a clever one that is nearly so.

The contest did not find the gain. It gave `booking-status` 87.3%, since a flow that starts in mid-queue has lost the head. Starting it as the pool fills gave 89.3%, since the search stays sure after
a slip and a young flow is modest. Now a queue that responses confirm decides the contest.

| in the contest, before and after | seed 902 | seed 2 | µs a span, on 902 |
| --- | --- | --- | --- |
| `booking-status` | 87.9, 97.2 | 92.0, 97.3 | 135, 20 |
| `rail-history` | 83.0, 95.1 | 89.7, 94.6 | 149, 19 |
| `tariffs-rates` | 97.7, 99.8 | | 37, 8 |

Three live runs of Node with `pg`, made afterwards, got 97.3% and 98.2% paced, and 99.7% saturated. The paced recording that was tuned on ends at 89.9%: its queue keeps emptying, and its rule lapses.

Tuning on those services hid a fault that the whole storm showed. `parcels-plans` refuses requests at once, and each passed for one that gave up, which moved the head to the tail. It fell from 99.5 to 91.6%,
with sure links 77% right in its worst 5 s. With a least wait for giving up, and a limit on the confidence beside an unconfirmed queue, it gets 99.4%. The two were not measured apart. Asking that the request be in
the older half of the queue was far worse, at 81 to 90% on three services.

The whole storm went from 95.6 to 95.9%. Its cost did not move beyond the noise, at about 30 µs a span, of which the Go process takes over a quarter. The flow alone costs about 10. **The aim of 6 is missed.**

## A call and then a wait

A wait before a response was never learned from a node with rivals, lest requests learn that they merely wait. So the plan could only go the wrong way round. It is now learned
after a call that was itself prompt. `rules` went from 42% to 97.4%, and from 57 to 7 µs a span. Together with the pools that left thirteen other inputs within 0.7 points or better,
except `ledger`, which fell from 93% to 90% in the flow alone. The flow alone now gets 98.3% of `marrowgate`, so it does not yet match the cheap matcher.

## Tried, and not kept

| change | gain | loss |
| --- | --- | --- |
| Slow steps teach the plan four times as much | `ledger` 90 to 97% | Node's incident 84 to 79% |
| 30 edges for 12 | the Go process 68 to 80% | a fifth more CPU |
| No message is surer than 0.99 | the same to 78%, and with the edges to 84% | real Go 92 to 70% |
| More sweeps, wider scans, more bridges, softer rivalry | under a point on the Go process | |

## Not solved

[A later entry](matcher-first-engine.md) takes up the first of these.

- **The flow is not the first engine, and nothing was deleted.** It still lacks order in a burst, fixed delays, timers, branches, hedges, queues for cores and threads, and a saved model.
  The Go process gains from more edges and softer exclusion, which harm real Go. So try setting them for each node, by how much weight its edges leave out.
- Where calls are observed in part, the search is no longer asked, though it was half a point better on two services.
- A hurried host starts no challenge at a full pool, and the search keeps it.
- Parallel calls into one pool count as separate waiters, and sleeping requests as waiters too.
