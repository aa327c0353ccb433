# Making the simulator as hard as real services

**Problem.** A matcher's accuracy on simulated traffic means nothing unless the gaps between a process's messages are as
confusing as real ones. Independent lognormal gaps are not: real gaps have tails of tens of milliseconds, neighbours
share their lag, and runtimes differ in how they reorder work.

**How we knew.** `reqpath score --timing` was written first and run on packet captures of real Node, Go and Java services.
The same code then measured the simulator, so the two columns cannot differ by definition.

## Go's disorder

Gaps come from a run queue, cores and a collector. Node and Java fitted almost at once. Go did not: its capture has both
a strongly shared lag and an order close to chance.

| run queue | pairs in order | gap correlation | p90 and p99 gap | same connection |
| --- | --- | --- | --- | --- |
| real capture | 55.9% | 0.54 | 4.0 ms, 22 ms | 74% |
| 3 cores, a random waiting task; connection freed when the task begins | 67.3% | 0.32 | 0.7 ms, 8 ms | 43% |
| the same, work slowed during collection, connection freed when the task ends (`32da429`) | 66.7% | 0.38 | 2.4 ms, 19 ms | 77% |
| the newest task first, 60% of the time (never committed) | 64.6% | 0.32 | 0.9 ms, 29 ms | 79% |
| 2 cores, each poll's tasks in reverse (`09d9641`) | 58.1% | 0.55 | 4.8 ms, 20 ms | 79% |

Reversing within a poll won because it swaps neighbours without starving anyone: tasks of one poll share their wait.
Picking at random or newest-first gives a few tasks all the delay, which destroys the correlation.
The constants came from a random search of about 115 runs for each runtime, against the quantiles and the four measures above.

A wrong guess: that real arrivals come in bursts, from timers that fire on whole milliseconds. The captures' times between
arrivals match the simulator's Poisson ones from the 25th to the 99th percentile, so nothing was added.

## Matching the statistics was not enough

With every quantile fitted, matchers still found the simulation easier. Share of inferred links right:

| | real | `09d9641` | now, on two new seeds |
| --- | --- | --- | --- |
| Go, a batch belief-propagation prototype, 4 s | 91.6% | 93.7% | not run |
| Go, `reqpath reconstruct` at `e1afde8`, 30 s | 97.54% | 98.45% | 97.70%, 97.31% |
| Java, the same | 98.39% | 98.83% | 98.44%, 98.36% |
| Node, the same | 99.97% | 99.96% | unchanged |

So Go's and Java's independent noise was raised until the accuracies met. That leaves them four to five points less
orderly than their captures, which is the safe side. Noise raised further gave 96.4% and 98.2%: harder than reality,
and further from its statistics. Python has no capture with truth at hand, so only its statistics are matched.

## Smaller choices

- Collections follow a count of tasks and not a timer, so a calm instance pauses less often than a busy one with no further setting.
- Loss comes in bursts, as from a full capture buffer. Independent loss at the same rate would flag far more batches as lossy than real agents do.
- `busy` is tagged from measured concurrency, which takes a first run of the same seed. Declaring it in the file would stay true only until someone edited a rate.
- Ids count up as spans begin, open spans are sorted by id, and files are sorted by end time. Slot order or trace order would have leaked parentage.
