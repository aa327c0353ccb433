# A cheap matcher for settled processes

**Problem.** Linking was half of the cluster's CPU, and had to fall to a quarter. Two earlier tries had shown that tuning buys 0.01 points for each 1% of
CPU ([matcher-cost.md](matcher-cost.md)), and that a shortcut for easy requests saves a quarter, since the dear requests are the hard ones.
The floor was estimated at 0.27 µs a span, against 5.1 measured.

All figures are from the `replay` example, from timing alone, on seeds 11 and 12 unless said. The machine was at a load of 35 to 120 on 32 cores, so
times are about twice those of an idle one, and equal runs differ by half. Only ratios within a row mean much.

## Where the cost was

| `marrowgate` | share of spans | µs a span | what it needs, by switching things off |
| --- | --- | --- | --- |
| `planner`, 500 requests at once | 7% | 38 | the shared lag: 99.2% with it, 88.6% without |
| `api` | 18% | 14, and 33 in the incident | the shared lag: 98.0% and 88.7% |
| twelve other services | 57% | 2 to 9 | next to nothing: `pricing` gets 96.4% with the lag and 96.5% without. It needs bids from open requests (93.1% without) |

Order, freed connections and hints were worth under 0.1 points on all but `api` and `documents`. So most spans paid for a dozen mechanisms that were looking for
things that were not there, and for passes over wide records. That suggested a second, lean matcher which looks for nothing, with the full one as teacher and fallback.

We chose two exclusive modes over sending only the hard requests to the full matcher. That one would have seen a biased sample, without the neighbours that the lag needs,
and the overhead of its board, about 0.7 µs a span, would have stayed.

## What each change gained

The first version had the ordered pass, gaps learned by turn, and a plain beam search. It got 97.27% at 3.5 µs, against 98.38% at 8.0.

| change | measured on | before | after |
| --- | --- | --- | --- |
| steps with gaps of their own are searched by those gaps | `auth`; `directory` | 90.5%; 94.7% | 96.6%; 99.6% |
| a call that is not awaited leaves its input in the queue | `api` | 98.3% | 99.4% |
| class inputs by how long the process stayed busy; let paths pass through decided calls | the Go `planner` | 88.6% | 91.1% |
| consult the neighbours' answers | the same | 91.4% | 96.5% |
| end scans by a bound, and drop last calls that cannot land | the same, µs | 50 | 21 |
| hold the queue to twice the outputs owed, and doubtful requests for 450 ms | the same | 96.6% | 97.5% |
| let it grow further where responses show that order is kept | the busiest `api` | 97.1% | 99.2% |
| use responses to put the pass right; look one output ahead | `api` in the incident | 95.2% | 95.5% |
| search again beside a stray | the same | 95.1% | 95.5% |
| notice a change of speed, and refit at once | the same | 92.6% | 95.3% |
| count steps with their own gaps toward the process's speed | `inventory` in the incident | 88.2% at 17 µs | 96.0% at 4.6 |
| from the fifth call on, a call costs what it brings | a chain of 30 | 95.8% | 99.8% |
| lead the first search back from the response | the real Java capture; the Go `planner` | 98.36%; 96.8% | 98.57%; 97.2% |

## Tried without gain

None of these has a commit; each was a few lines.

| approach | result |
| --- | --- |
| The ordered pass alone as the measure of congestion | In Go it was exactly wrong: stale inputs piled up in calm, and a collection's silences emptied the queue |
| A first search of prompt steps only, as the full matcher has | 0.1 to 0.8 points lost on planners, and no cheaper |
| Leading the *second* search back from the response, to save its cost | We expected most from this. It gave 95.9% against 96.8% for the same work: most lost paths cross two pauses |
| True prices in place of a floor while searching | 0.2 to 1.2 points lost |
| Not consuming an input for a response whose chain is broken | The pass fell 70 turns behind in the incident: 1 to 2 points lost |
| Far searches for open requests that have lost their way | nothing on `planner`, at a third more |
| Holding a crowded process's requests five times more readily | 0.4 points *lost*: decided calls prune the searches of others |
| Its own bids for timers | Sleeping timers were left alone 92% of the time, not 95%. Such a process now stays with the full matcher |
| A quarter of the full matcher's allowance for each span, for `production` | 42 to 27 µs, for 2.8 points |

## The proof

With no proof, the cheap matcher lost 5 points on real Express, 7 on hedges and 4 on `incident`. The first proof gave it a copy of the undecided spans and a window of its own.
It then saw only part of the traffic in its first round, learned from that, and lost up to half of its links, in the proof and again when it took over. Now it runs on the real window,
follows the full matcher's decisions, and takes over with its state.

The proof is noisy, and the full matcher's decisions help it. A strict one (0.1% of links) kept half of `api` waiting for 5 to 15 s, and still passed the real Java capture at a loss of 0.4 points.
So the terms are lenient for ordinary processes and strict for crowded ones, and known gaps (packets, branches, hedges, shared timers, shared values) are ruled out beforehand.

**The trade-off that remains** is crowded processes. There the cheap matcher saves a third at best for nearly the same links, or two thirds for 1.5 to 2.5 points. On the real Node capture it
halves the cost and loses 0.1 to 0.2. The default keeps the links. A host that is short of time takes the saving.

## Result

New seeds, one run each, a step for each batch of 250 ms. "Before" is `e2e6530`, and its ratings were cheaper than today's. The runs of a row overlapped, at a load of 70 to 120.

| µs a span, and links right | before | full effort | effort 0.5 |
| --- | --- | --- | --- |
| seed 771, 5 cells: the first 3 s | 17.3, 97.19% | 23.0, 97.16% | 14.5, 96.71% |
| seconds 12 to 24 | 7.0, 98.41% | 4.8, 98.38% | 1.9, 97.97% |
| the whole run, where `5aeb9ab` gets 98.23% with `reconstruct --live` | 8.7, 98.28% | 7.6, 98.26% | 3.6, 97.85% |
| seed 772, 3 cells: calm | 4.6, 99.16% | 4.1, 99.23% | 1.6, 99.09% |
| its incident | 16.8, 98.32% | 11.8, 98.23% | 4.9, 97.84% |
| `production`, seed 11 | 49, 83.9% | 42 to 54, 84.2% | 29, 81.6% |

A request's mean wait, batching included, fell from 205 to 159 ms. After these runs a hurried routine was let keep requests of up to 30 s, not 9. That took seed 772's planners from 28 to 13 µs, for 0.9 points of their links.

**The aim of a quarter was met only in a hurry, and only when calm.** At full effort:

- Ordinary hosts are two to five times cheaper, but planners are over half of what is left. In the Go one, 70% of the cheap matcher's work is far searches for the tenth of requests that cross two collections.
- The first seconds belong to the full matcher, and the proof adds to them. A cold cluster has no model to start from.
- On `production` one hopeless process, at its ceiling of work, is half of the cost. Its requests are long, so it never qualifies.

One process still has one thread. Searching against frozen prices in fixed chunks would spread it, and was not tried.
