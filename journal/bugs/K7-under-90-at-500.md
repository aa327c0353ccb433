# K7: under 90% of links at 500 requests at once

- **Found by:** the project's own measurements, and an independent tester (a model).
- **How it showed:** from timing alone, real Flask got 80 to 84%, Express 72 to 76% when short of CPU, and `production`'s busy instances 69%. Long loops and wide
  fan-outs got far less, and so did a process that started in an overload.
- **Cause:** Where several calls start within one gap, a young plan grows steps that take up other requests' calls, and bids for one call at a time do not keep a run's order.
  Wide fan-outs also reach the ceiling on work.
- **Fix:** with the evidence that an agent gives by default, real Express, Flask and grpcio now keep the promise, and so does [a full pool](full-pool-loses-its-queue.md) from timing alone.
  Flask needed [a fix](thread-pool-loses-its-evidence.md). There is none for the rest from timing alone. The fixes to [waits](K128-call-after-a-wait.md) and [new methods](K129-periodic-requests.md) took `production`'s busy instances from 69.0% to 72.6%.
- **Tried:** whether more CPU buys it. Each row is one cold run, and each change only scaled a constant.

| input | change | links right | µs a span |
| --- | --- | --- | --- |
| real Express that starts in an overload | none | 36.7% | 112 |
| | four times the work, three times the beam | 40.7% | 381 |
| | three times the sweeps | 32.6% | 143 |
| | a strict model from one call in a gap | 37.5% | 136 |
| | starting again at 90% of the first backlog | 26.0% | 155 |
| loops of up to 12 | none | 74.4% | 173 |
| | four times the work | 75.5% | 248 |
| | and four times the sweeps | 56.6% | 366 |
| | eight times the work, four times the beam | 70.2% | 518 |
| 20 like calls in parallel | none | 16.8% | 24 |
| | eight times the work | 47.1% | 197 |
| | folding from 12 calls, with or without searching runs that have rivals | 16.8% | 23 to 29 |

  None was kept. The one clear gain would take several cores for one process, which is matched on one thread. These are failed attempts and not bounds:
  the signal [is there for Express](../matcher-counting.md), and [seems not to be for Go in a storm](../matcher-storm.md).
- **Measured:** one run of the shop on five busy cores, which is kept in `examples/shop/recorded` and which CI holds to the promise. From timing alone all three were flagged 90% of the time or more, and their sure links were 99% right.

| service | at once | with evidence | timing alone |
| --- | --- | --- | --- |
| Express | 996 | 94.3% | 56% |
| Flask | 694 | 99.5% | 58% |
| grpcio | 544 | 100% | 78% |

  Flask and grpcio make one call and then wait for seconds, so only the gap after the arrival speaks for a link, and on that machine it was several milliseconds.
- **Cost:** none.
- **Tests:** the four `known_issue_..._at_500_at_once` in `crates/2-trace/link/tests/link/known_issues.rs`. They are generated stand-ins.

## Bounds from timing alone

`scripts/measure_bound.py` takes each step of each plan in turn. It is told every other link, which calls belong to the step, the true distributions of the gaps on either side for each quarter of a second, and
that of how far out of turn a call leaves. It then assigns the calls exactly. That is generous, since no matcher knows the other links. It is no proof either: the oracle reads no connections, and
treats gaps as independent. The simulated inputs are seed 901.

| instance | the matcher | the oracle, by gaps | and with order | so |
| --- | --- | --- | --- | --- |
| real Flask | 58% | 76.5% | **78.1%** | the signal for 90% is not there |
| real grpcio | 78% | 83.9% | 92.5% | it is barely there, and only if each call's method of request is known |
| real Express | 56% | 95.9% | 99.0% | it is there, but mostly if each call's step is known. [The attempts](../matcher-counting.md) failed |
| Java in `incident`, whole run | 92.3% | 96.2% | 95.7% | the promise is kept |
| its slow phase | 80.5% | 91.4% | 90.3% | at the edge. A sampler that is not told the other links [gets 88%](../matcher-haze.md) |
| the storm's `ports-status` | 55% | **75.8%** | 74.2% | the signal for 90% is not there |
| its `tariffs-limits` | 80% | 90.2% | 96.3% | it is there, mostly in the order |
| its `booking-status` | 88% | 92.1% | 98.9% | the same |
| its `returns-limits` | 96% | 98.1% | 97.7% | the promise is kept |

Each of grpcio's requests makes one call, so the plainest use of its order was tried on the recording: the n-th call goes to the n-th request. That gets 88.1%, which still misses. It was not built in, since
the same rule is wrong for threads that race, and no record says which of the two a process is. Nothing new was tried for the storm's two instances whose signal is there.

## The report's other leads

| lead, generated | result |
| --- | --- |
| a plan gains a wait between two like calls | 99%, from 46% |
| staggered sends, one request at a time | 100%; the loss did not repeat |
| a slow export among quick requests | 95 to 98% of its calls, unsure |
| periodic calls of 12 s | 100%, mostly unsure |
| customers give up while the service goes on | 91%, and warned of. Their traces are [not sure](K8-wrong-and-sure.md) |
| random background calls to a callee of the requests | 14 to 33% adopted |
| a call 10 ms after the response | [linked](late-calls.md) |
| overlapping requests that poll | 31 to 45%, unsure and warned of |
