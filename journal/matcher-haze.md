# A margin over the promise: connections and a trellis

**Problem.** The promise is 90% of links on each busy instance. The Java process of `incident` got 89.9% to 91.7% at `11abb25`, and
seed 303 missed. [matcher-incident.md](matcher-incident.md) had concluded that more work was unlikely to buy a margin. Two
mechanisms bought one and a half points.

Figures are links right, with no sizes or threads, one run each. Unless said otherwise they are from that host's records alone.

## What each is worth

Each was switched off in `496134e`, and the process's spans fed straight to the linker from a cold start. Work is the matcher's own
count of calls tried and arcs weighed, for each span.

| whole run, by seed | 303 | 501 | 502 | 503 | 504 | mean | slow phase | failed requests | work |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| neither | **89.7%** | 90.4% | 91.0% | 91.0% | 91.0% | 90.6% | 76.9% | 63.4% | 1,350 |
| the trellis alone | 90.2% | 90.8% | 91.7% | 91.5% | 91.5% | 91.1% | 78.4% | 67.0% | 1,180 |
| reuse alone | 90.7% | 91.3% | 91.8% | 91.8% | 92.0% | 91.5% | 78.6% | 64.6% | 1,380 |
| both | 91.3% | 91.8% | 92.4% | 92.2% | 92.6% | 92.0% | 80.1% | 68.3% | 1,020 |

The gains add, and together the two save a quarter of the work. Both stay.

## When a connection is next used

We had asked only whether a call took the connection of the call before it. That tells almost nothing in the slow phase, where it is
so for 0.3% of returns. The better question is *when* a connection was next taken, by any request.

A process frees a connection as it deals with the response, and most pools hand out the one freed last. Behind a collector's pause
responses are answered in no order, so their own times say little. But the next use of the connection marks the moment.
On seed 501, 5% of the slow phase's returns waited over 3 ms in the queue. For those, the connection's idle time holds 1.5 bits about the
gap, of 3 that our bins could show. For the rest it holds 0.01.

`c569277` learns the offset between the answer and the reuse for each class of calls, and how far to trust it for each length of gap.
A pool that rotates its connections, or frees them before the queue, is learned not to be trusted; `tests/link/reuse.rs` has both.
A trusted lag says some of the same, so beside one the ratio counts for less. `5ddfa93` records 0.1 to 0.2 points on Go for that.

It helps wherever there are pauses, and saves work, since a search has fewer paths to keep.

| cold start | without | with | work without, and with |
| --- | --- | --- | --- |
| real Java capture | 98.36% | 98.50% | 221, 198 |
| real Go capture | 97.69% | 97.82% | 493, 358 |
| `busy`, Java, seed 501 | 98.52% | 98.89% | 309, 216 |
| `busy`, Go, seed 501 | 97.32% | 97.30% | 939, 721 |
| `incident`, Go, seeds 501 and 502 | 95.13%, 95.24% | 95.46%, 95.45% | 1,075, 920 |

## The trellis

A beam loses the true path of a loop within a few steps. But where the lag tells nothing, a gap's density depends only on its time, and is
the same for every request. `d34f85d` holds those densities once, and sums each request's paths from both its ends to the middle. Open
requests bid as one crowd. It serves only methods that make their calls one at a time, and only in a haze whose lag is doubted, so on Go it
changed nothing. It gains most in failed requests, 3.6 points.

`5e58f88` records that at 40% of the allowance the crowds took over half of it, and the slow phase fell to 72%. They now narrow with the
breadth, which gave 75%. A second pass over the crowds bought nothing.

## The floor

| Java, seeds 301 to 306 and 501 to 512 | `reconstruct` | `--live` |
| --- | --- | --- |
| `496134e`, seed 301 | **85.5%** | **85.5%** |
| `496134e`, the other 17 | 91.4% to 93.0% | 91.3% to 93.0% |
| `7bb7030`, all 18 | 91.4% to 93.1%, mean 92.5% | 91.4% to 93.2%, mean 92.4% |
| its slow phase | 78.4% to 82.1% | 78.4% to 82.3% |
| its failed requests | 66.1% to 70.8% | 66.3% to 70.7% |

Seed 301 was no matter of signal. Six seconds after the incident, a collector's pause was taken for a queue for threads, by 14 votes. Arrivals were
then held back for over two seconds, in which links fell to 14%. `0f9f03c` asks for a fifth of the voters.
With a margin of two points, such a collapse is a greater risk to the promise than any steady loss. So we also ran whole files by `reconstruct`, on
seeds 301, 302, 501 to 504 and 513 to 524, and found no other.

| `7bb7030`, 18 whole files | aim | worst | best |
| --- | --- | --- | --- |
| Java | 90% | 91.8% | 92.9% |
| Go | 90% | 95.2% | 96.1% |
| Python | 90% | 95.3% | 98.3% |
| Node | 90% | 98.3% | 99.2% |
| slow phase, all processes | 95% | **91.4%** | **92.4%** |
| failed requests | 95% | **86.3%** | **87.7%** |
| first failure's service | 97% | 98.2% | 98.8% |

## Where the limit lies

The earlier bound, 85.6% for Java's slow phase, has not been passed. But it was no bound on all methods, since its sampler did not know when
connections were reused. So we made one that is told more than a connection can show.

We had the simulator give the moment at which the process took up each input. That is all that pauses, waves and neighbours can
tell. Given it, the idle time holds 0.04 bits or less about the gap. The sampler also has the simulator's own distributions, the joint one of a
fan-out included, and each request's true sequence of methods and outcomes. It starts at the truth and swaps sets of like calls between
two requests. The bound is the mean share of samples that each call spends with its commonest parent. The mean log likelihood stayed within 0.003 of the
truth's, as it should if the model is right. Neither the sampler nor the simulator's change is kept.

| Java | we get, seed 501 | bound, 400 sweeps | 1,600 sweeps | seed 303, 400 sweeps |
| --- | --- | --- | --- | --- |
| slow phase | 79.6% | 88.5% | 88.2% | 88.2% |
| failed requests | 68.1% | 79.9% | 79.3% | 79.5% |
| failed calls of the slow phase | | 66.0% | 65.1% | 66.0% |
| its parallel calls that are not the last to return | | 65.5% | 65.1% | 63.6% |

The same two kinds of call set it as before. A call that times out closes its connection, and a parallel call that is not the last sets nothing off.

| all processes, seed 501 | aim | we get | Java at its bound, the rest as now | and the rest perfect |
| --- | --- | --- | --- | --- |
| slow phase | 95% | 91.5% | 93.9% | 96.6% |
| failed requests | 95% | 86.7% | 89.7% | 94.4% |

So on this seed 95% of failed requests is out of reach, narrowly, by Java's errors alone. 95% of the slow phase is not proved impossible. It would need
Java at a bound that assumes what no record shows, and two fifths of all other errors gone as well.
