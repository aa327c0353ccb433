# A workload as hard as production

**Problem.** Every headline figure came from `marrowgate`: 50 islands, 20 services under 380 names, at most 36 calls and 6 levels
in a trace, 3 parallel calls, 6% repeated edges, 10 callers and 4 methods at p99, one process on a host, almost no own work, and an
incident that raises concurrency 2.7 times. `docs/realism.md` has the published figures.

**How we knew.** A study put such shapes into small workloads and ran `5aeb9ab` on each (30 s, cold, four shared cores):

| | `marrowgate`, one cell | one graph with hot hubs | heavy tails | a retry storm |
| --- | --- | --- | --- | --- |
| links right | 99.0% | 82% | 65% | 83% |
| whole traces | 88% | 42% | 71% | 46% |
| the nodes' µs a span | 17 | 24 | 29 | 39 |
| bytes a span between nodes | 161 | 197 | 189 | 315 |

An assumed 1 ms of own work took `marrowgate` from 99.4% to 92.6% of links and tripled the CPU. A fan-out of 32 got 27%, and a
loop of like queries 46%. In its storm, concurrency rose 15 to 18 times, and busy instances got 79%, the worst 55%.

## The starting point

`5aeb9ab`, `reconstruct --live` on `sim production --scale 0.02 --seconds 30`, judged with `score --after 5`. The storm is
`--incident 10..25`. Seeds 1 and 2, from timing alone. CPU is user plus system time and includes reading and writing JSON. The machine
had a load of 100 on 32 cores, and less for `marrowgate`, so compare the CPU figures loosely.

| | `marrowgate`, seed 1 | calm | storm |
| --- | --- | --- | --- |
| links right | 99.1% | 75.3%, 75.0% | 72.6%, 71.5% |
| on busy instances | 99.98% | 74.7%, 75.7% | 68.2%, 59.6% |
| the same, begun in the storm | | | 65.0%, 52.3% |
| the busy Express | | 60.8%, 72.3% | 71.4%, 54.3% |
| the busy Go | | 69.1%, 66.0% | 52.9%, 42.9% |
| the busy Java | | 98.9%, 99.0% | 96.0%, 95.9% |
| exact traces | 86.0% | 84.0%, 86.6% | 78.8%, 79.2% |
| sure links right, worst 5 s of an instance | 98.9% | 17.4%, 2.6% | 3.4%, 14.5% |
| first failure: the call | 20 of 20 | 25 of 30, 24 of 27 | 81.0%, 67.0% |
| µs a span | 8 | 35, 31 | 42, 51 |

Exact traces hardly fall, because the median trace has 3 calls on idle processes. Half of the links are in the largest 1% of traces,
so read both figures. The busy Express does worse than a real one at 500 requests at once (82 to 88%) although its gaps are those of the
recording (to the next call 1.0 / 6.4 / 21 ms against 1.6 / 6.5 / 24). We did not find out why; its routes have bursts, and the real load had none.

## One graph, in parts

Each host's agent must live in one generator, queues and storms need feedback from callee to caller, and ten times the fleet is 31M spans a
second. Only the last option was built; the others were ruled out on paper.

| option | cost or flaw |
| --- | --- |
| one simulation over all machines | they must agree on time every 90 µs, the latency of a message |
| every part simulates the whole fleet | 1.7 µs a span, on one thread: 5 times too slow for the fleet, 50 for ten |
| each trace a pure function of its number | no queues, pools or storms, and with 17 calls most traces touch most parts anyway |
| islands of processes on shared hosts | generators must send each other nearly every span, and the process graph is still islands |
| **copies of one cell, wired into each other** | all copies have the same traffic |

One cell is simulated, with real queues. Each connection has a random shift, and leads from copy `i` to copy `i + shift`: the fleet is a
covering graph of the cell. By symmetry every copy of a process gets the same messages at the same times, so its queue is right
although its callers are elsewhere. Agents, clocks and losses are pure functions of the host and the time, so a part can also tell what another
part shipped. A trace's truth belongs to the part where it began. At ten times the fleet, under 1% of one cell's calls are served in it.

| thread CPU, 10 s of traffic, no encoding | µs a span | cores |
| --- | --- | --- |
| `marrowgate`, 5 cells, with truth | 1.8 to 2.2 | 0.55 to 0.69 |
| `production`, 1 cell | 1.67 | 0.11 |
| 5 cells, which one live thread takes | 0.39 | 0.13 |
| the same with all truth | 0.47 | 0.16 |
| 25 cells of ten times the fleet | 0.17 | 0.30 |

Each thread simulates the cell again rather than share it. That costs a core for the whole fleet, and needs no lock or barrier.

**What the copies cost in realism.** The matcher meets no new cases at a larger scale. Load does not average out: over six seeds one cell
made 43,000 to 85,000 spans in a second, and the fleet makes fifty times that. This is harder than reality. The danger in the other direction
was that like traces compress well, so each host's timestamps wander by up to 16 µs. Stored bytes for a span and copy were 20.4 with one cell (670,000
spans) and 20.5 with five (1.05M). Fifty were not measured, nor was the gain of the wander alone; sizes and shapes are still the same in all copies.

## Trace sizes

Meta's p99 of thousands cannot go with 1.5M calls for 90,000 requests: 1% of traces at 2,000 calls is already a mean of 20. We kept the
rates, and gave just over 1% of requests whatever calls were left, which makes p99 472. Three instances at 500 requests at once also
need, by Little's law, about a quarter of all requests to wait two seconds for something.

A wide fan-out lands on the few replicas of one cell, where a real fleet would spread it over all of them. Services that are fanned out to
therefore get a replica for each 8 calls that come at once. Even so, requests arrive together more often than behind a real load balancer.

## Own work

A workload with the routes and rates of a recorded shop was compared with the recording by `score --timing`. A random search of 81 rounds of five
candidates fitted each framework's quantiles, order and greedy accuracy, and the result was rounded and adjusted by eye. Own work is 1 to 3 ms
before the first call in Python and Node, and 0.1 ms in proxies.

**Matching the statistics was again not enough.** With every quantile and both order figures fitted, Express was much harder than the real one:

| Express's run queue | in order | like pairs | `5aeb9ab`'s links |
| --- | --- | --- | --- |
| the recording | 66% | 99% | 86.0% |
| polls shuffled 61% and reversed 30% of the time (the search's best; never committed) | 64% | not measured | 75.9% |
| polls shuffled 60% | 73% | not measured | 92.0% |
| first in, first out | 99.5% | not measured | 99.1% |
| **each poll grouped by method, the groups in any order** | 58%, 59% | 100% | 86.9%, 88.8% |

Real Node reorders only between kinds of message, and keeps like ones in order. `score --timing` now reports that. It first said 56% for the
recording, because Node writes a quarter of its Redis commands in a packet with another, and ties counted as disorder. The model has no such packets.

## The storm

The first version did not end: after the database recovered, two of its callers stayed at 1,200 to 1,500 requests at once and 13% of requests
went on failing, since three attempts for each request were more than they could serve even with a healthy database. That is a real kind of outage, but
a benchmark needs a calm to return to, so those pools are now about a fifth full when calm. A call gives up after 2 s in a pool's queue, which bounds the rise.

The first busy services had long chains of different slow calls, and `5aeb9ab` got 99.1% on them. That was nothing like the recorded web server,
so they were given its kind of routes: the same cache read first, one slow call, and a fan-out of about 20.

## Three doubts, and why it was not changed

Looked at again while the matcher was being tuned on it. Its bytes for a seed stayed the same, so the starting figures above stand.

| doubt | what was measured | decision |
| --- | --- | --- |
| The storm was to raise concurrency tenfold, and the fleet's rises 1.5 to 1.7 times | Seed 1, seconds 18 to 25 against 5 to 10: the database's four callers rise 94 to 320 times, and ten services above them 10 to 35 times. Those 14 make 4.5% of all calls. In `marrowgate`'s incident one service rises 10.0 times, one 4.6, and the fleet 2.4 | Kept. "Tenfold" came from Little's law for services whose latency is tenfold, and the study's storm was of one database's callers. Of 5,275 requests at once in a calm cell, about 4,900 wait for services that take two seconds, so ten times the fleet's figure needs those to take twenty, past their callers' timeout of 8 s. **Read as the whole fleet's figure, it is missed** |
| p99 of a trace's size is 472 calls, against Meta's thousands | See "Trace sizes". About 1,000 could be had by giving 1% of requests 70% of all calls, with almost no traces between 60 and 1,000 calls | Kept. It would still not be thousands, and the middle of the tail would go. **Missed**; p99.9 is 1,265 |
| FastAPI gets 95% under `5aeb9ab`, and 35% on the recording | By 5 s, the recording gives 88, 97, 4, 6, 5, 4, 3, 3, 54, 96 and 93%, at three requests at once. Three other recordings of the same process give 99%, 84% and 62%. The present matcher gets 98% on the first | Kept. The release took a callee's steady latency for a fixed delay and stayed wrong for 30 s ([the cause](matcher-waiting.md)). Outside such spells the recording is as easy as the model |

## The scorer

Exact traces, traces' calibration and the worst 5 s were compared with an independent Python scorer, on 264,000 spans of a storm with faults put in
and on a real recording of 351,000, with and without `--after`. All four reports were equal. Counts are kept in a `Tally` that adds up, and a key may hold
only some true traces, so that each part of a run can be scored alone.
