# Express, by how long it takes over an input

**Problem.** Real Express at 500 requests at once got 76% of its links from timing alone, and nobody knew whether the signal was there.

Figures are links right in the shop's `web`, cold, from second 18, one run each. All these recordings were tuned on.

## It is the machine more than the load

The same declared run gives very different traffic, by how much other work shares the cores.

| recording of `busy` | median gap | the search, timing alone | with evidence, before and after the mends below |
| --- | --- | --- | --- |
| a fairly idle machine | 1.1 ms | 96.6%; 94.5% without sizes | it has none |
| a loaded one | 3.2 ms | 60% to 76% | 94.6%; 99.5% over seconds 18 to 30 |
| all other cores full | 7 to 50 ms | 29% | 86.1%; 92.2% |
| the same, saturated | 25 to 100 ms | 1% | 85.2%; not measured again |

## The signal is there

At 3.2 ms, calls of one class that follow one kind of input leave in the order of those inputs: 97% to 100% of them are in exactly their
place. At 20 ms most kinds are still over 97%, and those that need new connections 86%. So **no bound excuses the miss**.

Taught by the truth for 14 s, the search gets 88% at 3.2 ms. So two things fail. Bids, made for one call at a time, leave a quarter of the calls in
shared packets out of order. And learning fails before that: a quick call that many requests could have made counts for less than chance, so
plans leave out the session lookup, and grow a step somewhere else that soaks such calls up.

## What was tried

| approach | result |
| --- | --- |
| Order learned apart for inputs of one kind, or forced to 1% of overtaking | 88.5% and 89.4% on a calm recording that had 90.7%. The learned share stayed at 11% where the truth is 0.5% |
| Telling the search that every request begins with a lookup | 62% → 70% |
| Each method's calls by regression of smoothed rates | exact over 10 steady seconds; off by several calls wherever the process stalled |
| A greedy count, given the true plans | 82% without sizes, and 0.1% with them: one phantom call shifts a line for good |
| A beam of eight counts of the whole process, given the true plans, with no search (`fa9ae26`) | **92%** at 3.2 ms, and over 99% of the early steps. 32% at 20 ms, where it locks into a shift |
| The same with the search's plans | 26% to 35%, since those plans are wrong |
| The same, teaching itself | 7% to 35%. Steps that soak up calls grow faster than true ones |
| The beam with rates measured without links, as a Hawkes process on the clock of inputs or of time (`8267b6a`) | By itself 94% at 1.1 ms and 90% on the calm recording, with the true plans found. 20% to 73% at 3.2 ms |
| That, naming calls for the search | 96.5% → 98.6% at 1.1 ms, but 94.7% → 91.3% without sizes; 56% at 3.2 ms, rated 83% |

`7844302` and `40acd79` take those two out. The second gains where the search is already right, and is sure of wrong links where it is not. Its
check by responses does not see a shifted lookup, since the slow call that follows is still right. It remains the likeliest way: its
weak part is that an input's kind depends on the count being right already.

## What was kept

With evidence, nine wrong links in ten were the cache reads that hold no value.

| change | gain |
| --- | --- |
| A named call is no gain in the beam; a due step reaches the next packet; a packet counts once (`f0f0f05`, measured together) | 98.7% → 99.25% calm, and 94.6% → 99.5% at 3.2 ms |
| A trial may not win by leaving calls out; order weighs only against a call's other causes (`2c619ba`) | 87.9% → 92.2% at 20 ms. With taught plans, no trials gave 5.6 points, and the order 1.2 together with no background share |

For all requests, the reach and the relative order moved the tests of failovers and hedges past their limits and gained nothing, so both apply only to requests with named calls.

At 20 ms the plan still puts those reads in the wrong place. Making a tie between a named and an unnamed call unlikely, giving novel siblings the gaps of reactions,
and teaching a late stray as a sibling each left it at 90% to 93%.

`overload-at-start` is the same fault. Its gaps stay near 7 ms, and it gets 22% from 15 s after its overload. Cold starts at seconds 7, 12 and 18 get 24%, 42% and 55% of the
same traffic, so a calm start is itself a matter of chance there.

A new recording that saturated for 30 s and then had gaps of 1 ms shows it more clearly: 91% afterwards, against 97% for a cold start there. Starting a trial once
the gaps have shrunk and the doubt has eased changed nothing, since the challenger had not won 13 s later. Why was not found.

## Annealing the whole recording

Bids settle one call at a time, and plans are learned from them. So would a search that changes whole runs of calls, and the plans with them, do better? A throwaway program annealed
all 15,180 links of Express in `examples/shop/recorded`, blind and with hindsight. It moved or swapped calls, runs, heads and tails between two requests. Its score was the plans with their probabilities integrated out,
learned gaps, and a cost for overtaking. The matcher gets 56%. Each row is one run.

| annealer | from nothing | its Redis reads | begun at the truth |
| --- | --- | --- | --- |
| one distribution of gaps after inputs, and no order | 72.2% | 49% | |
| with order among calls that follow like inputs | 73.0% | 50% | 85.2% |
| with gaps for each class, returns served before arrivals in a packet, and three times the sweeps | 77.4%; 75.5% with another seed and weights | 50% | 85.6% |

The last takes over 10 ms a span, a hundred times the matcher. It gets 87 to 100% of every other class, but **even from the truth it drifts below 90%**, since it keeps only 63% of the Redis reads.
They are 35% of the links. Most requests make two, which return within a millisecond, and 42% share a packet and its reply with another. Nothing in a record says which read is a first and which a second.

The oracle of `scripts/measure_bound.py` is told just that. With the steps of each class pooled, and still told every other link, it gets **87.6%** by gaps and 86.9% with order, against 95.9% and 99.0%.
That is no proof, since pooling blurs its distributions too: inside the packets alone, one fixed order is right for 92% of the reads. But the signal is thinner than it seemed, and nothing was built in.
