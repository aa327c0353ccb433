# Matching whole requests by belief propagation

**Problem.** At 500 requests at once, hundreds of requests could hold any call. The better of two greedy rules (newest request,
latest event) gets 24% to 30% of links right on packet captures of real Node, Go and Java services.

Unless said otherwise, figures in the matcher's journal files are inferred links right, from a cold start, streaming, one
run each, on a machine so loaded that CPU times vary by half. `go`, `java`, `node` and `node-incident` are the real captures.

## Where we started

A throwaway batch prototype scored each request as a path that must land on its own response, summed over paths with a beam,
made requests compete by belief propagation, and learned by expectation-maximisation.

| | `node` | `java` | `go`, first 6 s | `node-incident`, during |
| --- | --- | --- | --- | --- |
| the better greedy rule | 30% | 29% | 27% | 24% |
| prototype | 98.3% | 98.0% | 91.2% | 93.4% |

On `node` it got 69% with a short-tailed prior, 94.8% with a heavy-tailed one and one gap shape for the process, and 98.7% when
gaps were conditioned on those of neighbouring messages. On `go` it got 89.5% without that conditioning, 91.8% with a fixed
bonus for connection reuse, and 92.1% when fitted to the truth. With independent gaps of median 50, 150, 400 and 1,000 µs it got
99.6%, 99.5%, 98.7% and 90.1%. It cost 1,200 to 3,300 µs a span, was overconfident, ignored failures and did not stream.

TraceWeaver (SIGCOMM 2024) is told the call order and lists combinations. On its hotel data, compressed to 1, 50 and 100
requests at once, its `search` service got 99.8%, 96.8% and 86.7% against the prototype's 99.2%, 97.2% and 94.8%, and at 500 it
did not finish in 4 minutes. We kept the prototype's idea and rewrote all of it.

## Lag: neighbours in order of arrival

The prototype's 92.1% when fitted to the truth said that its model, not its learning, was the limit on `go`. Printing triggers
against messages during a collection showed why: Go serves each poll's batch in *reverse*, and interleaves several such runs.
The median gap of neighbouring *outputs* blurs that. Neighbouring *inputs* are served at neighbouring times in Go and in Node
alike, only with opposite signs, so we learn a kernel of signed offsets. The first run got 95.1% on all of `go`.

| variant | `go` | a real Python gRPC service with no anchor |
| --- | --- | --- |
| the two sides' ratios multiplied, to the power 0.5 (kept) | 97.8% | 64.5% |
| power 0.75 | 97.6% | 62.6% |
| power 1 | 97.0% | 58.8% |
| neighbours surveyed before every sweep, not every fourth | 97.7% | 64.1% |
| steps with waits of their own left out of the neighbours (kept) | 97.8% | 71.8% |
| all arrivals counted as one kind (kept) | 97.8% | 72.8% |

Plain first-in, first-out gets 84% on that Python service, so a matcher that kept the order exactly would do better there. A learned
penalty for serving out of order (`cc229d8`) locked some simulated services into a shifted order, and was not tried on this one.
Using the mean answer of a neighbour that has no likely one took an earlier recording of it from 28.6% to 35.0%.

## Soft bids

With plain belief propagation (`a8a3904`), 99.5% of `java`'s links had a confidence near 1, even where two swaps were equally
good. For two requests and two calls the Bethe approximation converges to the better matching, not to the marginals. We let a
request's own bid count against it, as `worth = rivals^-γ · total^(γ-1)`; γ = 1 is plain, and 0.5 is exact for a pair.

| γ | `node` after 10 s | `go` | calibration error on `go` |
| --- | --- | --- | --- |
| 1 | 99.1% | 95.5% | 3.0 |
| 0.75 | 99.5% | 96.1% | 1.7 |
| 0.5 | 99.8% | 96.3% | 0.6 |
| 0.25 (kept, `796d2d2`) | 99.96% | 96.2% | 0.4 |
| 0 | 99.99% | 95.4% | 1.1 |

Lower than 0.5 suits us because rivals usually contest a run of calls, and each call of the run counts the same doubt again.
Subtracting only 90% of one's own bid also calibrated `go` (0.5), but taught the model that 5% of calls had no parent.

## Sharing a path's worth

A simulated Node service with 8 calls a request got 65%, though every true gap was a clean 0.2 ms. A wrong request that held a
run of six calls bid the whole run's worth on *each*, so the true one faced that price to the sixth power. Fixed caps on bids only moved
the problem (`node`: 71.7% with a cap of 10,000 times the call rate, 97.2% with 100).

| | that service | `go` | `node` |
| --- | --- | --- | --- |
| caps only | 71.8% | 93.8% | 96.5% |
| a bid is at most the path's worth, shared among its calls | 90.0% | 94.3% | 97.7% |
| and the search prices no call below its class's rate (kept, `520ef98`) | 97.8% | 97.1% | 99.9% |

The second change stops paths through unclaimed calls, worth 500 times more each, from pushing the true path out of the beam.

## From beliefs to links

| rule, on `go` | links | left with no parent |
| --- | --- | --- |
| the path with the most expected right calls (`a8a3904`) | 96.2% | 2.0% |
| the same, weighing again after each decision | 95.5% | 2.4% |
| each call to its likeliest request | 96.6% | 0.8% |
| the same, and a departed request's bids stand (kept) | 96.8% | 0.6% |

We later tried conditioning on earlier decisions again, hoping for more whole requests: 95.3% against 95.0% on `go`, for 0.1
points of links and more calls left alone. Nearly equal settings differ by as much, so it was not kept.

## Confidence without signal

With independent gaps of 6 ms, 8% of links were right and beliefs were 31 points too high: searches miss most rivals, and the model fits
noise. The share right fell roughly as the 2.7th power of the belief, so the reported confidence is now the belief to a power that grows with the
instance's mean doubt (`c7bc871`). On new seeds the calibration error went from 29 to 11 points at 6 ms, from 23 to 3 at 9 ms, and from
2.7 and 3.0 to 1.6 and 1.8 on `incident`. At 2.5 ms, where beliefs are too low, it went from 4.1 to 5.1. The aim is 5. Checking the fit against
time-shifted decoys is in [matcher-confidence.md](matcher-confidence.md).

## Where the limit lies

`java` stayed at 98.2% to 98.5% against an aim of 99%. [matcher-real-java.md](matcher-real-java.md) has the later work.

| approach | links |
| --- | --- |
| a cutoff 100 times lower, beams up to 320, more sweeps, a longer reach | each within 0.3 points |
| without connection reuse, and with it | 98.44%, 98.34% |
| with sizes | +0.1 |
| ranking the beam by whether a path can land (`59792b2`) | 98.34%, against 98.36% |
| sampling swaps of calls from our answer, with the true plans and gaps | 98.4%, as before |

To bound it we ran that sampler from the truth, for 100 sweeps; [matcher-incident.md](matcher-incident.md) has the method. Its
commonest parent was right for 98.8% of calls, and for 99.0% when it was also given the true gaps of each input's neighbours, with or without connection
reuse. Its bound, which is generous, was 99.1% to 99.3%. So the aim is about what knowing the answer to nearly everything else gives.

Over half of our errors are parallel calls that are not the last to return: two requests fan out within 100 µs, on different threads, and
nothing later depends on which got which. On the two such calls we get 92.8% and 95.7%, and the sampler 93.3% and 96.6%. On all other calls we get
98.9% to 99.7%, and it 99.6% to 99.9%.

[matcher-limit.md](matcher-limit.md) covers `marrowgate`, and [matcher-incident.md](matcher-incident.md) and [matcher-haze.md](matcher-haze.md) the incident.
