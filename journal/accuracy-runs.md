# Runs behind the tables of accuracy

The manual gives one current figure for each thing. These are the earlier tables, with their seeds and builds: those of `5aeb9ab`, in part
measured again after evidence, strays and the [caps on confidence](matcher-honesty.md) were added.

## Earlier tables

### Inferred links

`reconstruct` learns from each host's first 4 to 10 s before it starts. "Cold" is `--live`, which sees only what a cluster would,
its first seconds included. "Greedy" gives each call to the request with the latest event. Calibration error is the mean
distance, in points, between confidence and accuracy. Simulated rows give seeds 601 and 602, or the range over 601 to 612. None of
those was tuned on; the real captures and the public traces were.

| input | aim | `reconstruct` | cold | greedy | calibration error |
| --- | --- | --- | --- | --- | --- |
| real Node capture | 99% | 99.98% | 99.97% | 25% | 0.4 |
| real Java capture | 99% | **98.7%** | 98.7% | 14% | 1.0 |
| real Go capture | 95.5% | 97.9% | 97.8% | 15% | 0.5 |
| real Node capture, while a callee is ten times slower | 96.5% | 98.3% | 98.1% | 15% | 1.5 |
| `busy` | 98% | 99.0%, 98.9% | 99.0%, 98.9% | 37% | 0.7, 1.4 |
| `incident`, slow phase | 95% | **91.5% to 92.2%** | 91.6% to 92.2% | 18% | 1.0 |
| `incident`, failed requests | 95% | **86.9% to 87.7%** | 87.0% to 87.6% | 23% | |
| `marrowgate`, 5 cells for 10 s | 99% | **98.4%, 98.3%** | 97.9%, 97.9% | 54% | 0.3, 0.4 |
| DeathStarBench `hotel` | 99% | 99.4% | 99.5% | 96% | 0.3 |
| TraceWeaver's `node` | 99% | 99.8% | 99.8% | 94% | 0.1 |
| DeathStarBench `media`, without `compose-review` | 97% | 98.4% | | | |
| `media`, all services | | 94.1% | 93.6% | 84% | 1.4 |

An incident's calibration error is that of its whole run. On `87ff2df`, a live cluster of three nodes was within 0.2 points of `reconstruct` on every busy
process after its first 10 s; [the journal](fault-runs-before-the-release.md#seeds-and-a-second-checker) has that check.

Each real capture is 30 s of one process holding over 500 requests at once, recorded by tcpdump, with the truth in a header.
They are not distributed with the source. The last four rows are the traces published with TraceWeaver (Ashok et al., SIGCOMM 2024),
at their recorded load.

| miss | where the limit lies |
| --- | --- |
| real Java | Two thirds of its wrong links are parallel calls that are not the last to return. A search with four times the CPU [reaches 99.0%](matcher-real-java.md) |
| `incident` | A sampler told when the Java process took up each input [bounds](matcher-haze.md) the slow phase at 96.6% and failed requests at 94.4%, with every other process perfect |
| `marrowgate` | A model fitted to the truth gets about 98.4%, and a classifier [told every other link](matcher-limit.md) 99.4% |

### Ordinary software

[The shop](../examples/shop/README.md#measured) scores real frameworks, where Express at 500 requests at once **misses 90% from timing alone**.
`production` is a simulated fleet with loops, wide fan-outs, pools and quotas. This is seed 201 from a cold start, with a retry storm:

| | timing alone | all evidence |
| --- | --- | --- |
| links right | **85.5%** | **94.5%** |
| requests that have exactly their calls | 81.7% | 89.8% |
| calibration error of links; of requests | 1.4; 1.2 | 0.4; 1.0 |
| links rated 0.9 or more that are right, in the worst 5 s of any instance (aim: 80%) | **47%** | **78%** |

Behind a connection pool that is 95% used, 98.5% of links are right from timing alone.

### Instances with 500 or more requests at once

The promise is 90% on each, over a run. The five such instances of `marrowgate` get 95.4% to 99.96%, and 94.9% or more from a cold start.

| runtime | `busy` | `incident`, whole run |
| --- | --- | --- |
| Node | 99.99%, 99.99% | 98.5% to 99.0% |
| Python | 98.6%, 99.0% | 96.3% to 98.4% |
| Go | 97.8%, 97.5% | 94.6% to 96.0% |
| Java | 99.1%, 99.0% | 92.0% to 93.0% |

In the slow phase the Java process has gaps of over a millisecond, at 8,000 calls a second and in no order. It then gets 78% to 82%, and
is reported as below 90%. With the run's first 10 s left out, it gets just under 90%.

### Whole traces, failures and background work

| | aim | `busy` | `incident` | `marrowgate` |
| --- | --- | --- | --- | --- |
| joined links | 99.99% | 100% | 100% | 100% |
| whole traces | 90% on `marrowgate` | 97.2%, 96.9% | 89.9% to 90.9% | **81.7%, 80.8%** |
| first failure's service | 97% on `incident` | 100%, 98.9% | 98.2% to 99.0% | 100% |
| first failure's exact call | | 100%, 98.9% | 71.7% to 73.4% | 100% |
| background calls left alone | 95% | 97.9%, 99.2% | 95.8% to 99.6% | 99.3%, 99.4% |

A `marrowgate` trace has 17 inferred links on average, and one wrong link spoils it. A run has only 240 to 700 background calls, so that
row varies by a point or two.

### Changes and poor input

Each row alters the records at second 12, and links them with `--live`. It gives the points lost against a run in which things had always been
as they end up. `busy` is the worst of its four busy processes on seeds 601 and 602.

| case | aim | Node | Java | Go | `busy` |
| --- | --- | --- | --- | --- | --- |
| from 10 s after every method takes another's plan | 2 | 0.0 | 0.0 | 0.1 | 0.3 |
| from 10 s after one plan gains, loses, swaps or fans out calls | 2 | 0.0 | 0.0 | 0.0 | 0.1 |
| from 10 s after a new instance borrows outdated plans | 2 | 0.0 | 0.0 | 0.0 | 0.2 |
| from 10 s after a cold start | 2 | 0.0 | 0.0 | 0.0 | 0.2 |
| the first second of a new instance of a known service | 2 | 0.0 | 0.1 | 0.0 | 0.5 |
| thread ids from a pool of four | 0 | 0.0 | 0.1 | 0.0 | 0.2 |
| the first second after exact thread ids turn random | 0 | 0.0 | 0.0 | 0.2 | **0.9** |
| links right with times cut to milliseconds | | 98.4% | 87.3% | 74.1% | 70.5% to 97.9% |

One second's figure varies by about 0.4. In a wider trial of the first row, on `3b2d127`, one run in 120 lost **4.2**. After a failover in the slow
phase of `incident`, the seconds that are linked again lose 1 to 4 points on the Java process, and **up to 7**.

The four busy processes of `incident` on seed 601, whose slow phase is seconds 10 to 19:

| second | 5 to 9 | 10 | 11 | 12 to 19 | 20 | 21 | 22 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| links right | 98.9% | 89.6% | 90.9% | 88.3% | 91.7% | 98.1% | 98.0% |

In second 20 a quarter of the calls belong to requests that began in the slow phase, and the rest meet a burst.

### Concurrency and the spread of gaps

![Accuracy against concurrency and against the median gap, beside greedy matching](accuracy.svg)

One simulated process with four plans. On the left, requests last 0.6 s and their rate rises; at 2,000 the process makes 10,500 calls
a second and gets 97.6%. On the right, gaps are independent and lognormal. From 4 ms on there is little signal, and results vary widely with the
seed. The aim for calibration is 2 points, or 5 where accuracy is under 80%. Seeds 621 to 623:

| median gap | 2.5 ms | 4 ms | 6 ms | 12 ms | 10 ms, 100 at once |
| --- | --- | --- | --- | --- | --- |
| links right, % | 98, 98, 98 | 70, 66, 69 | 49, 34, 6 | 1, 1, 10 | 89, 93, 88 |
| calibration error | 0.7, 0.8, 0.6 | 3.2, 3.7, 3.3 | 2.5, 3.9, 3.7 | 4.0, **5.2**, 1.4 | **2.6**, 1.8, **3.1** |

Every run under 90% was reported as such. Other seeds have had errors of up to **15**.

### Other shapes of request

These come from a generator that shares nothing with the simulator. Each cell is the worse of seeds 6 and 7, from a cold start. A star marks a
run that was reported as below 90%.

| shape | 10 at once | 100 | 500 |
| --- | --- | --- | --- |
| chain of 30 | 99.9% | 99.5% | 99.5% |
| loop of up to 12 | 99.8% | 99.6% | 70%* |
| loop of up to 40 | 98.5% | 50%* | 13%* |
| fan-out to 50 callees | 99.8% | 98.6% | 0.2%* |
| 20 like calls in parallel | 98.7% | 87%* | 8%* |
| three independent branches | 99.8% | 98.5% | 85%* |
| ten calls, three at a time | 98.7% | 84%* | 30%* |
| hedge | 95.5% | 98.6% | 94.7% |
| hedge whose loser is cancelled | 99.4% | 95.8% | 96.3% |
| retries | 100% | 100% | 99.7% |
| fire and forget | 99.0% | 96.1% | 89%* |
| a fixed delay of 50 ms | 99.7% | 96.7%* | 99.9% |
| gaps of about 1 ms | 99.9% | 98.8% | 93.7% |

The two wide fan-outs at 500 send tens of thousands of calls a second, reach the ceiling on work, and leave most calls without a parent. The links
that are made in the fan-out of 50 and in the long loops are **20 to 50 points too sure**.

### Saturated and crowded processes

Each saturated process gets 5% to 20% more than it can serve, for 5 s. "Warm" has 4 s at half load first, which count too. Seeds 761 and 762,
with `--live`. Every figure under 90% was reported as such.

| runtime | cold | warm |
| --- | --- | --- |
| nginx | 98%, 94% | 93%, 95% |
| Node | 89%, 89% | 99.6%, 99.7% |
| Go | 88%, 85% | 92%, 94% |
| a pool of 160 threads | 99.9%, 99.4% | 99.7%, 99.9% |
| Python, which shuffles its queue | 4%, 7% | 27%, 33% |
| Java, which shuffles its queue | under 1% | 29%, 29% |
| calibration error of all six | 2.1, 4.8 | 0.9, 1.5 |

A real Node.js service did worse: 80% to 95% through a surge that left up to 1,600 requests open, 40% to 62% through larger ones, and under 3% when
saturated from a cold start. Its recordings are not distributed.

A process that holds 5,000 requests at once and has cores to spare gets 98.5% and 98.3%. About one cold start in eight learns a wrong plan, and gets about 90%.

### Cost

CPU time of all of `reconstruct`, in µs a span: parsing, learning in advance, linking, assembling and writing. Each is the median of three runs, with all seven
inputs running at once on a 32-core AMD EPYC virtual machine whose host was busy. Such times vary by a quarter.

| real Node | real Java | real Go | real Node with the slow callee | `busy` | `incident` | `marrowgate`, one cell |
| --- | --- | --- | --- | --- | --- | --- |
| 17 | 27 | 37 | 53 | 20 | 32 | 11 |

A saturated process costs 10 to 100 µs a span, and up to 300 if it is slow and shuffles its queue. [performance.md](../docs/reference/performance.md) has the cluster's figures.

## The manual's present tables, against the release

They were measured at `97342e4`, on seed 901, on a busy machine; links do not depend on load. These are the rows whose links fell by over 0.2 points from `5aeb9ab`, on the same input.

| row | `5aeb9ab` | `97342e4` | cause, where it was found |
| --- | --- | --- | --- |
| loop of 12 at 500; of 40 at 100 | 74.9%; 54.7% | 74.4%; 52.4% | [naming strays](matcher-strays.md#where-naming-strays-does-harm) |
| branches at 500 | 86.0% | 82.1% | naming strays |
| loop of 40, window and fan-out of 50, at 500 | 15.2%, 29.9%, 15.1% | 13.8%, 28.6%, 7.1% | |
| gaps of 1 ms at 500; of 6 ms | 94.1%; 45.9% | 93.8%; 45.1% | |
| gaps of 10 ms at 100 | 72.2% | 45.5% | a wrong plan from a cold start. With other cuts between batches the same build gets 78% |
| saturated, warm | 75.3% | 74.2% | |
| background calls of `busy`, `incident`, `marrowgate` | 98.3%, 97.1%, 96.4% | 95.8%, 94.2%, 96.0% | |

Links of failed requests fell by 0.5 on `busy` and 0.3 on `marrowgate`. First failures' service fell by 1.5 points on `busy`, which is one request, and by 0.3 on `incident`. `production` rose from 72.7% to 83.8%.
