# Spending work only where links are in doubt

**Problem.** The whole cluster has 13 µs of CPU for each span, and linking about 6. The batch prototype took 1,200 to 3,300, and the first
streaming version (`a8a3904`), which searched every request widely in every pass, took 50 to 650 on busy processes and 4 to 6 on calm ones.
Figures are as in [matcher.md](matcher.md).

## Escalate, and let the obvious leave

Most requests are explained by one narrow search of the usual steps. Only a surprising or doubtful one is searched again, and a kind of
search that seldom finds anything for a method is tried on one request in twelve. A request with no doubt leaves at once, which takes its calls
off every list, and only one such request in four is learned from. A calm one-call service went from 6 to 1.4 µs a span.

We then changed 30 constants one at a time on `go` and on one cell of `marrowgate`. Nearly all could be halved for under 0.1 points.
Halving them together cut the work by over half, but cost `java` and the simulated Go process 0.7 points each. Undoing them one at a time showed that
only two mattered, the number of searches and the beam, and only for the few requests that cross two pauses. So those few now get a beam of 200, and the rest stay cheap:

| | `java` | simulated Go | `marrowgate`, µs a span |
| --- | --- | --- | --- |
| generous everywhere (`0a759a5`) | 98.4% | 95.2% | 4.0 |
| cheap everywhere | 97.6% | 94.5% | 2.5 to 3.4 |
| cheap, with a deep search for the stubborn (kept, `f32bda3`) | 98.3% | 96.1% | 2.4 to 3.0 |

## The allowance

Work is counted, not timed, so that results are the same on any machine. An instance that overspends narrows its searches.

| allowance | simulated Node incident, after 10 s |
| --- | --- |
| 3,000 units a span | 86.3% |
| 30,000 | 95.8% |
| later, by time: 0.015 units a nanosecond | 90.2% |
| 0.035 | 96.9% |
| 0.025 | 94.1% |
| 0.025, ending each scan by an exact bound and skipping a known queue (kept, `a5e2e2b`) | 98.1% |

A process has one thread, so the cap that matters is by time: 0.025 is about half a core. Under a tight allowance, pruning harder for all beats
searching well for some: keeping more paths when short of work took the simulated Go incident from 79% to 75% in its slow phase.

Tying the allowance to concurrency cut the first second of a cold `marrowgate` from 105 to 32 µs a span. Cutting the base from 500 to 200
units saved nothing afterwards and lost 0.2 points, because calm instances do not reach it.

## Tried without gain

- Searching large open requests only every other round: no change in work or accuracy.
- Following the lag only in processes five times more crowded: 0.4 points lost, and *more* work, since more requests looked surprising.

## What is left

The profile is flat. Binary searches in the lists of calls and forecasts of the lag are each about a tenth. An open request's
lattice is built again from its start whenever one of its calls returns, which is most of the cost in an incident; extending it in place is untried.
