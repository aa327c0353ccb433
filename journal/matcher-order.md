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

The search's follower of queues needs no links, so it moved to `backlog` and gives the flow its times of reading. At first that did poorly, and we blamed the follower's rough times.
Flatter gaps, other margins and wider bounds did not mend it. The wrong links showed the cause: a saturated process keeps a steady number of calls out, which passed for a full pool, and that broke its fan-outs.

| the flow alone | at first | with no false pool | to match |
| --- | --- | --- | --- |
| the tests' surge: in order; each poll backwards; level-triggered; threads | 89; 83; 64; 99.4 | 99.4; 98.9; 94.1; 99.8 | floors of 98; 98; 85; 95 |
| the same in order, from a cold start | 89 | 100 | a floor of 97 |
| `saturated` from a cold start: nginx; Node; Go | 94; 52; 0.5 | 99.9; 93.5; 85.7 | the search's 95.6; 95.0; 85.6 |

Other changes to the flow lie between those columns. This one by itself took the surge's worst half second from 62 to 100%. No real saturated service was replayed.

**The search still uses the follower too.** Without it, a process that the search led as it saturated got 10 to 75% on a core, since a cold flow that starts in mid-queue learns no plan. It can go once the flow keeps its model while it does not lead.

## Cost

The accuracy was bought: on the Go process the flow went from 70 to 120 µs a span, against the search's 200 to 290. An output there has 34 sources and 10 edges, and is visited six times.

| change | µs a span | links |
| --- | --- | --- |
| Roots for powers, the lag only after a neighbour has changed, faint edges seldom weighed, fewer vain watches for a queue. Not measured apart | about 120 to 85 or 100 | The same. It waits for the known bugs to be closed |
| Faint edges carry no labels; faint labels are dropped; fewer bridges | each about a tenth less | The same on Go, but a crowd found its hedges late and lost a point. Not kept |
| Only edges over 0.1 teach | a tenth less | Up to 1.7 points more in the first 9 s, but a hopeless process said 60% and got 51%. Not kept |
| A tolerance of 0.12 for 0.067; 8 labels | a tenth less | 2 to 3 points less; 0.6 to 1.6 |
| Fewer lessons; a narrower scan; higher thresholds for edges | no clear gain | up to a point less |

The profile is then flat: no function has over 2.5% by its own lines. The flow alone costs about 13 µs a span on the storm with evidence, and 4.3 with probes. **The aim of 6 is missed.**

## Not solved

[A later entry](matcher-recovery.md) takes up the cost, the cold start and the search's spare parts.

- **The search is still asked about the Go process.** The flow alone got 91.0, 91.3 and 91.8% on the new seeds 911 to 913, but with the two cheaper settings above. Without them it got 89.2, **69.8** and 91.2%.
  In the bad run the plan never learned its loop of writes, and the flow said 51%. The same spans with the rounds shifted got 90.3%. So a cold start is bistable.
  One request in seven had learned to make a dozen writes, and the rest one. **A least chance of 0.03 for repeating a call that its method makes often** took that run's seconds 5 to 9 from 73 to 94%, and moved six other inputs by 0.6 points at most.
  Leaving crowds with shared values to the flow took the storm from 22 to 15 µs a span, for 0.2 points. It waits until the flow is over 90% on many seeds.
- **A slowdown.** When the gaps of `incident`'s Java process grow tenfold, the flow gets 10 to 20% and the search 81%. Forgetting all gaps at once and learning as if young gave 20 to 35%.
- Real Go: 97.9% against 98.6% after 5 s, and 96.4% against 98.2% with them. The flow rates the simulated Go process ten points too low.
