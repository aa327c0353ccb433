# Why the search was not replaced by one pass

**Problem.** The beam search with bids costs about 5 µs a span on a calm fleet, and the speed goal leaves linking about 1.5.
It has also gathered some 30 mechanisms. A first one-pass matcher, which kept one state for each open request, was far cheaper.
So I built a full one before deciding whether to rebuild or to evolve.

It is a filter. Each open request holds a few weighted states of its plan. Each outgoing message, in order of time, is shared
among the states that could have sent it, and a response settles its request's path. The code is in "Try matching all requests
in one pass over a process's messages" (`8ce19c9`), and `d182a54` takes it out.

Links right from a cold start and from timing alone, one run each. Costs are from a machine at a load of over 100.

| input | search (`5aeb9ab`) | filter, normalised by request | filter, by source, taught the truth |
| --- | --- | --- | --- |
| real Node | 99.99% | 97.0% | 92% to 97% |
| real Java | 98.6% | 96.9% | 97.8% |
| real Go | 97.8% | 84.8% | 90.0% |
| `marrowgate` | 98.7% | 91.0% | |
| an early recording of the real stack | 90.9% | 92.2% | Express 88% |
| `production` | 71.5% | | 70.0%, learning by itself |
| a pool that is 80% used | 76.7% | 86.5%, and calibrated | |
| µs a span | 6 to 40 | 70 to 225 | 45 to 130 |

**Why it lost.** Two things that the search has cannot be had in one pass. A gap is predicted from when the neighbouring inputs
were served, which is known only after they have been linked, the later ones too. And a request that fails to land on its
response is searched again more widely, where a filter has already dropped the path. Keeping enough states to do without that
made it slower than the search. It was not optimised, so its cost is no bound; its accuracy when taught the truth is what decided.

Its wins were where the search had a fault of its own: a false fixed delay in one service, and the pool. Both were
[mended](matcher-waiting.md) in the search.

**Decision.** Evolve. The tiers were put around the search: [exact evidence](matcher-evidence.md) before it, and
[one ordered pass](matcher-strays.md) for what it leaves. That made the code longer and no cheaper.

**Since then,** one pass has come back as the first step of [a cheap matcher](matcher-routine.md), where it guides a search and decides nothing.
