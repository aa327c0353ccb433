# Far calls, adopted calls and polls

Three entries were still open: 108, 111 and 118. All figures are of generated processes, from timing alone.

## Calls at any lag (108)

Ties try each of the last 64 responses, up to 32 s back. A wider window would cost more for every lone call, and would still have an end.
But late calls *echo* the responses, and that shows in counts, whose cost does not depend on the rate.

- **As many.** A class that comes at random, and as often as one kind of response does, is doubted from its twelfth call on.
- **The same rises and falls.** Both are counted in bins of 4 ms to 5 hours, and cross-correlated over 256 lags of each width, as in a multi-tau correlator.
  Each block of 16 bins multiplies a lag's odds by its fit over the mean fit of all lags. So a burst, a swell or a rhythm favours none.

A lag that is believed moves the ties' window there. Calls that still find no response say `parent_not_found`, or are rated 0.7, and that kind of request is not sure.

| requests a second; lag; share with a call | calls | sure background work, of which the last in second | linked rightly |
| --- | --- | --- | --- |
| 1; 40 s; all | 356 | 8, 45 | 98% |
| 1; 300 s; all | 1,432 | 11, 310 | 62% |
| 10; 60 s; all | 2,964 | 10, 60 | 79% |
| 100; 2 s; all | 4,011 | 4, 2 | 80% |
| 1,000; 0.5 s; all | 19,977 | 235, 0 | none |
| 100; 0.1 to 2 s; all | 9,946 | 364, 5 | none |
| 10; 40 to 60 s; all | 2,964 | 732, 127 | none |
| 100; 2 s; 30% | 1,212 | 187, 8 | 62% |
| 100; 2 s; 3% | 191 | 119, 39 | none |
| 100; 1 to 1.5 s; 40% | 7,972 | 3,713, 100 | none |
| 20; 45 to 46 s; half | 2,997 | 1,555, 200 | none |

On another seed the 3% were not found in 60 s. A job whose rate only swells with the traffic stays sure. In `marrowgate`, `busy` and a recording of the shop no call was doubted.
In `production` 145 were, of two classes. I looked up a few of the 129 of one, and they did have requests.

**The twin that remains.** Requests at random times, of which a share *p* call after a lag that varies by *w*, give calls at random times, just as a job of that rate does.
Either truth can leave any such records. Only the correlation favours one, by about *p*/2 nats in each *w*, at any rate; and thousands of lags must be outweighed.
So the two stay twins for some 30 *w*/*p*, and the last two rows are found in about three times that. Requests that end before any such call has come have a twin too.

| tried | outcome |
| --- | --- |
| Never be sure of a class that comes at random | Not built: a job with a random sleep would be rated 0.7 for good |
| A z-score of the peak against the other lags | Not built: one coincidence among sparse events gives 16 deviations |
| Discount far calls by the odds that they waited for a lock | A quarter of them became sure background work again, at 1,000 a second. No waiter is six responses behind |

## Odds in place of a threshold

The design above needed 15 nats at every lag, had bins four times apart, and guessed the strength of the correlation. Its table is history.
Each lag now has the Poisson likelihood ratio against a job, and the belief is the sum over lags and widths, from a prior. A lone call's trace carries that belief from 5% on, in place of a fixed 0.7.
The prior is a guess: 0.003 for each width, shared among its lags as 1/*k*, which makes about 3%. Either 95% of the class follows the responses, or 35%.

| requests a second; lag; share with a call | sure background work before, one seed | after, mean of 24 new seeds | an oracle's nats by then |
| --- | --- | --- | --- |
| 100; 2 s; 3% | 119 of 191 | 17 of 183 | 39 |
| 100; 2 s; 30% | 187 | 63 | 149 |
| 100; 1 to 1.5 s; 40% | 3,713 | 1,162 | 12 |
| 20; 45 to 46 s; half | 1,555 of 2,997 | 754 of 3,005 | 16 |
| 5; 0.1 to 2 s; 40% | | 289 of 795 | 15 |
| 100; 2 to 2.05 s; 3% | | 181 of 300 | 18 |

The oracle is told the range of the lags. By my arithmetic, one who must search for a varying lag needs 6 to 10 nats at this prior. So doubt comes 1.6 to 2.5 times later than it could, and the tests allow 15 to 22 nats.
The bins' shape, the guards against swells and the wait for a whole block each cost some; I did not measure them apart. An exact lag is held up by bins of 2 ms, six calls to rule out a rhythm, and a second for calls to leave.
Jobs at random times stayed 96 to 100% sure in 79 of 80 runs, and 85% in one. Calibration on a mix of jobs and late calls was not measured.

| tried | outcome |
| --- | --- |
| Take the job's rate from each block of 16 bins alone | About a fifth slower on the lag of 45 s |
| Take it from the last 64 bins | A step in the traffic looked like an echo: 366 of about 1,400 calls of a job were doubted. The baseline is now dropped when the requests' own rate changes |
| Leave lags of up to six responses to the ties | They miss a lag of 0.1 to 2 s at 5 a second: 33 nats. The echo now yields only once they have found one |

## Adopted background calls (111) and polls (118)

The flow alone did well on both, so the fault was the contest's. A quiet process takes minutes to give it a score, and a search that adopts calls is content.

| the flow leads | outcome |
| --- | --- |
| whenever it is ahead in a quiet process, with its background work counted as certain | Both rows mended, and ten tests broken. It takes the call of a lone request between two waits for background work |
| once it has found fixed waits, or a class with some loose calls | The shop's Python services changed hands about 50 times each and lost up to 11 points. `marrowgate` lost 10 points of traces |
| the same once it is 3 s old, if it expects 93% or the class also calls in idle times, and calls are few or under 6% are disputed | Kept, where most requests wait. `marrowgate` has 98.83% of links against 98.87% |

Twelve seeds showed nothing wrong. Twenty more had one with **22%** left alone, and so found two faults of the flow itself:

- A young graph is made afresh several times, and each time taught the waits the same call. Its lag seemed to repeat exactly, and the class had a "fixed wait" for good.
- A step after a wait teaches a fifteenth as much as a prompt one. So a background call that happened to come promptly outweighed the request's usual last step, and became part of its plan: 94 to 98%.

| on 20 seeds that were not tuned on | before, on 12 others | after |
| --- | --- | --- |
| left alone, at 20 requests a second | 94 to 99% | 97 to 100% |
| at 100 | 88 to 95% | 96 to 99% |
| at 5 | 74 to 99% | 96 to 100% |
| at 1, with 40 such calls | | 92% on one seed, and 95% or more on the rest; all after second 20 |
| at 400, on 3 seeds | 74 to 78% | 93 to 96% |
| links of overlapping polls, in the first minute | 31 to 78% | 78 to 99% |
| in five minutes | 65 to 89% | 89 to 96%; the oracle gets 91 to 98% |

Ten more seeds, after other changes to the flow, gave polls 64 to 94% in the first minute and 88 to 95% in five.
One of the 30 seeds that were tuned on has 94% at 20 a second. Nearly all that is still adopted at 100 a second left within half a millisecond of an arrival.
There the request's own call and the background call can trade places and leave the same records, and that share grows with the rate.

## Two loops on one connection (118)

The bound of 92% came from a chain that mixes slowly. But only two requests are ever open, so the forward-backward algorithm can sum over *every* truth, told the gaps
and that each loop has exactly 100 calls. The best that any matcher can expect is **88.0%** on the test's seed, and 85.3 to 90.8% on twelve, with a mean of 87.9%.
The likeliest owners were right 84.5 to 91.0% of the time, which bears the sums out. The matcher gets 72 to 83%, rates its links 4 to 11 points higher than that, and is flagged.
No request that it rates sure is inexact.

## A last call that is still undecided

Seed 401805 had a request at 0.991 without its only call, which followed a wait and returned 90 µs before the response. The engine was still holding that call, and did not count it as unwanted.

| tried | outcome |
| --- | --- |
| Doubt every request that answers just after any undecided call's return | 3,490 requests of `marrowgate`, of which 3 lacked a call. That would only have hidden the one |
| Give such a request a larger share of an unwanted call | No effect on the seed |
| Doubt it only if nothing prompted that call's start either | Kept. About 116 requests of `marrowgate`, none of which lacked a call, so 0.95 is a precaution and no estimate |

An overload test then showed a request at 0.994 that answered 5 ms after its call, which the engine held and later let go. So no request is now rated over 0.985 while
an undecided call lies within a time in which it had none out. That touches 16,800 requests of `marrowgate`'s 743,000 spans, and lowers its traces' mean rating by 0.2 points.
It too is a precaution, and finds no link. That overload was not run again; a generated process shows the same fault.

## Row 111 again, once the flow led every process

Twenty new seeds had one with 91% left alone at 100 requests a second, and three at 400 had 46 to 93%.

| tried | at 400 a second |
| --- | --- |
| Count a call as loose though the last one is still out | 87 to 94%. Kept |
| Refuse a call between two waits when deciding | 73 to 94%, on six seeds. Dropped |
| Let steps after five typical gaps teach little | 69 to 94%. Dropped |
| Count untaken calls as loose from the first adopted one on | It ended a trap below the threshold at 100 a second, but gave 60 to 94%. Kept |
| **The cause:** background calls passed for hedges. Chance was measured on flanks that reached below the least lag of 3 ms, and so were partly empty | 93 to 96% |

Eighty runs on new seeds then left 95 to 100% alone, at 1 to 100 requests a second. Six at 400 left 92 to 95%.

The flow now keeps the two loops too, and gets 74% while it says 88%. The search got 78%.
