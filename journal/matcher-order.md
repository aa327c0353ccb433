# Why the flow lost bursts, and what it took from the search

## The problem

On `production`'s busy Go process the flow got 68% of links with evidence, and the search 91% at three times the CPU. Its requests come in bursts of dozens, read a cache,
make two parallel calls that last a second, and then a short loop. Two earlier entries blamed the lack of a model of order. **That was mostly wrong.**

Figures are links right by the `replay` example, from a cold start, one run each. Nearly equal settings differ by 0.3 points. The machine's load was 50 to 110, so costs are good only as ratios.
Seeds 901 to 904 and the real captures were tuned on.

## An oracle first

The flow was told each output's true predecessor for 5 s, and judged from second 7 of a calm run. The search gets 92.0% there.

| the taught flow | links |
| --- | --- |
| 64 labels, 12 stances, 40 edges; the same untaught | 92.4; 88.2 |
| 8 labels; 5 stances; no bridges | 91.9; 92.3; 92.5 |
| 24 edges; 12 edges | 92.2; 90.8 |
| no tables of order | 90.5 |
| one sweep; four | 88.8; 92.6 |

So propagation was good enough, and order was worth two points. We had designed labels for whole bursts and a lattice for each request, and built neither.
Untaught, 24 small changes of settings gave anything from 74 to 88%. The plans were wrong.

## Learning

Seconds 4 to 9 of four seeds, with 24 edges, each step on top of the last.

| fault | change | links | real Go |
| --- | --- | --- | --- |
| | | 75 to 82 | 90.9 |
| Each order of a fan-out had its own states, and so had every later step | A fan-out's classes are a set | 85 to 89 | 93.9 |
| A state's siblings are seen at once, and its step after the replies a second later. Meanwhile a sibling seemed certain, and fan-outs ran on | The lack of a sibling counts at once | 88 to 91 | 94.4 |
| While a pool grows, its calls wait for a handshake and leave second. Later they leave first, and a burst was read out of phase | Each pair teaches its other order a little | 88 to 91; real Node's first 8 s went from about 89 to 99 | 94.0 |

A young model also waited a third of its age for hindsight, so that it made few rounds of learning. Waiting 250 ms took the first 9 s from 83 to 86%, up to 88 to 90%.

These gave nothing clear, or harmed one seed badly: making rare steps rarer, as the search does; weighing lessons by the belief in their owner; ignoring their clarity; fading faster.

## The shared lag

Without its lag the search gets 72% of the Go process and 94.9% of real Go, against 91.4% and 97.9%. Its `order` adds 0.1. The flow's old table of neighbours gained nothing on real Go, since it asked one neighbour on each side, and cores interleave.
The new mixture over three took real Go from 94.0 to 96.6%, and the taught Go process from 90.3 and 91.7% to 92.3 and 93.3%.

| option | outcome |
| --- | --- |
| Always trusted | A loop of 40, which has no order, fell from 96 to 87%. Inputs that are far apart are answered in turn anyway, so the gaps counted twice |
| **Raised to a learned power** | That settles at 0.1 for the loop, 0.5 for real Go and 0.7 for the simulated one. Two tables of order then added nothing, and went |
| The power starts at a half | Crowded loops of any length got 36% against 58% with no lag |
| **It starts at zero, and the lag's own part is taken out of the belief that teaches it** | 52%. The Go process loses up to 0.4 points of its first 9 s. Some order that is not there is still learned |
| A neighbour in doubt counts by its mean, as in the search | Up to 2 points worse |
| Only confirmed neighbours count, or teach | No better |
| A table for how often the process has been idle since the input | Nothing |

Handshakes and interpolated gaps gave about 0.2 points each, 48 edges 0.5, a third sweep 0.2, and 8 stances 0.4 on real Go.

## Queues for cores and threads

The search's follower of queues needs no links, so it moved to `backlog` and gives the flow its times of reading. The figures are from the tests' generator, which the search passes.

| a surge to 1.25 of capacity | the flow | the test's floor |
| --- | --- | --- |
| a pool of threads | 99.4 | 95 |
| in order; each poll backwards; level-triggered | 88.6; 83.2; 64.2 | 98; 98; 85 |
| in order, from a cold start | 89.0 | 97 |

From a cold start on `saturated`, the flow went from 0.1 to 94% for nginx, from 56 to 98% for the pool and from 0.2 to 52% for Node. It still learns no plan for Go. **The search wins on queues for cores.**
The follower dates each input four outputs early. One output gave the flow 4 to 10 points more in the surges, and was not tried on the search, which shares it.
