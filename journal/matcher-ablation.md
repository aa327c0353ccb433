# What each mechanism of the full matcher earns

**Problem.** The full matcher has some 30 mechanisms, and none had been switched off since it was added. We meant to delete those that earn under 0.2 points everywhere.

**Method.** Each was switched off in turn at "Add an example that replays recordings through the linker alone" (`e2e6530`), from a cold start and from timing alone, one run each. The inputs were
`production`, `incident` and the saturated workload on new seeds, three recordings of the shop, three real captures, DeathStarBench's `hotel` and `media`, and nine shapes at up to 500 at once.
The captures and DeathStarBench had been tuned on. `production` moves by about a point with any change, since one hopeless process has a tenth of its links.

| switched off | points of links lost, where 0.2 or more |
| --- | --- |
| queues | saturated 39.6 |
| the shared lag | `marrowgate`'s `planner` 10.6, `api` 9.2 |
| hedges | hedge 8.6, cancelled hedge 7.8 |
| folding of runs | `production` 8.0 |
| affinity | cancelled hedge 7.7, hedge 5.4, saturated 0.3 |
| haze | `incident` 5.1, gaps of 1 ms 1.2 |
| strays | shop 0.5 to 3.0, branches 0.7, fire and forget 0.6 |
| hints | shop 2.9, Node's incident 1.8 |
| order | shop 0.8 to 2.2, `hotel` 0.2 |
| imagined fan-outs | Node's incident 1.5, `media` 0.4, `incident` 0.4 |
| stalls | `incident` 0.8 |
| review | `production` 0.8, shop 0.4 |
| freed connections | saturated 0.7, `incident` 0.4 |
| hand-overs of a pool | `production` 0.6, and 4.6 of its failed requests' links |
| endings | `production` 0.4, and 1.1 of its failed requests' links |
| trellis | gaps of 1 ms 0.3, `incident` 0.3 |
| noticing a change of speed | `incident` 0.3, saturated 0.3 |
| sequels | shop 0.2 |
| timers | 0.3 of `incident`'s failed requests' links. Background work was not compared |
| pairs, strictness, single-call queues, jobs, adopting failures, trials, fixed delays | nothing |

**Decision.** Nothing was deleted. Each of the last row but one was built for an input that this set lacks: gaps of several milliseconds, a one-thread backlog, a queue's worker, a deploy, a fixed delay.
So the table does not show that they earn nothing. Adopting failures had its input, but aims at the first failure's exact call, which was not scored. The likeliest to go are that, `sequels` and `endings`.

We had guessed that review, endings and imagined fan-outs were dead weight. They are not, and the matcher could not be cut by a third this way. What did come of the table is that few of these matter
to a settled process, which is what [the cheap matcher](matcher-routine.md) rests on.
