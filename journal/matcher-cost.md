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

## A whole node's hosts

On six machines linking was still the bottleneck, at over twice the cost above. We aimed to cut it 2.5 times with accuracy unchanged, and
**did not**: it fell 1.3 times for a host stepped at every batch, 1.7 times at every second batch, and 2.4 times only for a node that is behind.

A throwaway program fed encoded batches to all the hosts of ten `marrowgate` cells in turn, and timed only the linker, by thread CPU time.
The machine was shared and times varied by half from minute to minute, so versions ran side by side. Below are a new seed and 20 s, after the first 7 s.
The later version also has changes made for accuracy, of which following the lag on calm instances costs CPU.

| | µs a span, each run | links right | mean wait of a request |
| --- | --- | --- | --- |
| before (`f98f6ae`) | 4.1, 4.9, 4.4 | 98.21% | 212 ms |
| after (`4a2d366`), a step for each batch | 3.1, 3.5, 3.5 | 98.49% | 206 ms |
| two batches a step | 2.5, 2.8, 2.7 | 98.47% | 332 ms |
| three | 2.6 (second run) | 98.45% | 456 ms |
| three, hurried | 2.0 (second run) | 98.22% | 457 ms |

| one run each, a step for each batch | µs a span after 7 s | first second, as a share of before | links right, whole run |
| --- | --- | --- | --- |
| `marrowgate` | as above | 0.6 | 97.84% to 98.19% |
| `busy` | 8.0 to 5.8 | 0.3 | 98.80% to 98.81% |
| `incident` | 23 to 15 | 0.3 | 90.8% to 95.1%, by other changes |
| `go` | 21 to 14 | 0.3 | 97.72% to 97.66% |
| `java` | 10.7 to 8.1 | 0.4 | 98.28% to 98.35% |
| `node` | 4.7 to 3.9 | 0.25 | 99.99% to 99.99% |
| `node-incident` | 32 to 26 | 0.3 | 99.06% to 99.01% |
| 10,000 requests a second, one or two calls each | 1.9 to 1.3 | 0.5 | 99.74% to 99.75% |

Nearly equal settings differ by about 0.05 points on one capture, so the losses on `go` and `node-incident` may or may not be real.

**We guessed cache misses, and it was mostly the traffic.** A node's extra cost over one cell seemed to come from going round hundreds of hosts. But one
`api` host alone cost only a tenth to a sixth less for each node of its search than 25 in turn. Cells differ, and two kinds of instance, `api` and `planner`, had a quarter
of the spans and two thirds of the CPU. Requests that cross a collector's pause have dozens of candidates at one step. Misses do show
on calm instances. Processes that make no calls cost 0.06 µs a span, and checkpoints and the library together 0.01.

| of 4.3 µs, before | |
| --- | --- |
| first searches, open and closed | 1.5 |
| searching again | 1.05 |
| sweeps | 0.9 |
| deciding and learning | 0.4 |
| admitting spans | 0.2 |

## Designs tried

| design | result | |
| --- | --- | --- |
| Match two or three batches as one round, so that fewer requests are met while open | 20% and 30% less, for 0.02 and 0.04 points | kept, `12a7a70` |
| First try only prompt steps, and search in full if that finds no whole path | 8% less, for 0.02 points | kept, `3580e4a` |
| The same for every method | `ledger` fell from 97% to 77%: making no call lands on any response | only where a request calls at once |
| The same with no forecast of the lag | more work than with no such search | dropped |
| Carry on from an open request's lattice (`5f831e1`) | 4% less, for 0.07 points; nothing on `node-incident` | removed |
| Forecasts from flat tables, kept until a neighbour changes | 6% less | kept, `881f0c1` |
| Buffers shared by the thread, slots taken in order, lattices allocated once | about 10% less on calm instances | kept, `3580e4a` |
| Stop surveying neighbours at the first distant one | no gain, and 0.1 points lost on `go` | dropped |
| Learn from one doubtful request in three | *more* work, and 0.1 points lost | dropped |
| A pool of lattices; one code generation unit | nothing measurable | dropped |

Carrying on from a lattice was the design that we expected most from. Replaying its arcs and bidding again cost most of what a prompt search
does, and paths through open parallel calls cannot be carried on at all, having been merged before it was known which call ends last.

Long rounds have a price besides latency: a backlog no longer gives exactly the links that prompt steps would. They also cost a
busy process points in a slowdown, so only calm hosts get them; see [live-accuracy.md](live-accuracy.md).

## Constants, many at a time

One run cannot tell 0.03 points or 3% from noise. So we varied 13 to 31 constants at once over 30 to 50 runs, and fitted each one's effect, which gave errors of
about 0.02 points and 2%. Nearly every way to search less lay on one line, **0.01 points for each 1% of CPU**: cutoffs, beams, sweeps and payoffs alike. Those
off the line were kept:

- Open requests keep only paths ten times heavier. They decide nothing, and faint paths hardly bid.
- A surprising request whose beam did not overflow explores before it gets a wider beam. That *gained* 0.1 points.
- Exploring beside a stray has a payoff of its own. It had been riding on that of requests which had left their plan.
- Models are fitted after a quarter of their memory is new, not a tenth.

Two passes in place of three looked free on every workload, but took a process that depends on thread hints from 99.5% to 98.3%: a
call is freed only after its wrong holder has been searched again. Three stay.

## The cold start

Over a third of the first two seconds went on exploring again for doubtful requests of new methods, which found something one time in twenty.
Coarser exploring saved a quarter, but hedges were then learned on 12 seeds of 16, not 15. Leaving one search in four fine brought that back to 15. Letting three
requests in four follow the draft plan (`8cad187`) saved another quarter; in the experiment for it hedges were learned on 13 seeds, against 14.
The first second still costs four times the steady rate.

## Hurrying

Hurrying used only to cut the allowance, which most instances never reach. It now drops the searches and sweeps that buy least (`d71b6c2`).

| | CPU saved | points lost |
| --- | --- | --- |
| `marrowgate`, the allowance alone | none | 0.01 |
| `marrowgate` | 22% | 0.24 |
| twice its load, the allowance alone | 17% | 0.54 |
| twice its load, three batches a step | 33% | 0.38 |
| `go`, `java` and `node-incident`, with the gain and loss of three batches a step | 55% to 65% | 0.4, 0.6 and 0.9 |

At twice the load an unhurried span costs a quarter more. Hurried and in long rounds it costs about 0.7 of an ordinary span, so such a storm
needs about 1.4 times the matcher's usual CPU.

## The price of the harder cases

Queues, timers, replays, freed connections and fixed delays were each cheap where they were tried. Together, on six pinned nodes with `marrowgate`, they took the cluster from
104,000, 103,000 and 94,000 spans per CPU second (`11abb25`) to 82,000, 87,000 and 79,000 (`496134e`). No accuracy check could have shown it. Most was spent looking for things that were not there.

| in a profile of calm traffic | share of all CPU | remedy |
| --- | --- | --- |
| trying every stray call as a timer's tick | 6% | a ration of vain tries for each class (`98f2914`): 1%, with the same links |
| the replay, in its first 25 s | 4% | only where two calls start within a gap (`9c79a6a`) |
| watching for a queue | 2.5% | a rest that doubles after each vain watch (`bcb6800`) |

At the peak on six machines, with the first remedy, one pair of two-minute runs gave 119,000 before and 111,000 after. With all three, on a noisy host, the pinned nodes gave 88,000, 79,000 and
82,000 before, and 76,000, 82,000 and 72,000 after. So about 7% remains, and we did not see the last two remedies pay. Those nodes were short of CPU, and their p99 time to final rose from 2.1–2.5 s to 3.3–3.9 s;
in one run only 84% of traces were complete, against 98%. With cores to spare it was 1.7 s for both. We suspect the gentler cut of effort, or the first rebalance, and did not find which.

## What is left

The profile is flat: about 17,000 instructions a span on one cell, a fifth of them in scanning lanes, where some 23 calls are tried for each span.
Instances other than `api` and `planner` are two fifths of the cost, most at 1 to 4 µs a span. A path for the calmest that builds no lattice is untried; we estimate 6% from it.
