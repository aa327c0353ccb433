# No sign is not no risk

## The problem

After [the last bounds](errors-without-signs.md), seeds 901320 and 702329 of the drawn processes still had requests rated too high from 0.9 up. Each earlier attempt had mended its failing seeds, and fresh ones then failed.

## Was it chance?

No. For each band of 9,000 fresh processes, the errors were taken as Poisson with the mean that its ratings admit. That gives what a perfectly calibrated rater would score. A band's *score* is the exponent of the judge's bound, and fails from 9.2.

| Bands of 9,000 processes, with a score from | 9.2 | 6 | 4 | 2 |
| --- | --- | --- | --- | --- |
| A calibrated rater whose errors come singly | 0.00002 | 0.02 | 1.1 | 89 |
| One whose errors all come in pairs | 0.29 | 9 | 83 | 849 |
| `0bbdc486`, seeds 2000000 to 2008999 | **2** | 4 | 21 | 117 |

Chance fails at most 1 process in 31,000, and 901320's errors were single. So the judge stays as it is. The counts from 2 and 4 up were the measure for each change, since a failing seed is too rare to tune on.

## Causes

The 27 worst bands were read. Over half had the cause of both known seeds: the rate of lacking calls was taken as measured, less two calls and two points. So a process that had shown nothing, or only its first lost calls, was rated as one that loses none.

| Cause | Seeds | Rule |
| --- | --- | --- |
| The first lost calls fell within that allowance, while more were on their way | 901320, 2006127 | No request is surer than their rate. The allowance holds only for what is added to its own doubt |
| A process that had made no call was rated 0.999 from its first request | 702329, 2006608 | Any process's requests have a doubt of 0.25 / *n* after *n* of them |
| A missed call passed for part of an observed fan-out, or was among its class's first | 2004622, 2001511 | Neither is sure |
| A rare pause counted only in a request with an observed call | 2003297 | It counts in any that probes saw |
| A class's first call proved itself a job's sequel, as "all of its class" were | 2007112 | One more call is counted against that |
| Strays kept an exact timer's rhythm within 30%, and then counted as its ticks | 2006210 | They count as strays |

## Results

| | Score from 9.2 | 6 | 4 | 2 |
| --- | --- | --- | --- | --- |
| 6,000 fresh seeds, 3000000 to 3005999, run once after the last change | 0 | 1 | 4 | 22 |

That is evidence and no proof. The old rate, 2 in 9,000, would also give no failure in a quarter of such runs. The counts from 2 and 4 up say more: for each process they fell 3.5 times, which suggests a failure in about 15,000.
The worst, 3002249 at 7.5, is a first round: eight requests left while open ones still believed in their late calls. The test still leaves out a capture's first two lags, in which no record tells a late call from none.

## Winning back

**Untaken calls were compared with a wrong usual level.** A call counted as found only if it left in the round after it was last untaken. Most are first believed by an open request, and leave later. So real Go had 360 untaken calls against a usual 80,
though nearly all found their request, and a crowd was always in doubt. Each call is now followed until it leaves, and each class has its own level.

Two smaller gains: a fan-out may be 0.5 ms wide, not 0.2, and claims on undecided calls lower a request to 0.85 at most, as unwanted calls do.

From `.ci/checks/accuracy`, before and after, cold start included. `healthy`'s share is from the record of the last two passes, as in [the earlier table](errors-without-signs.md#sure-and-exact-traces). No link changed.

| Input | Traces sure and exact, % | Traces' error | Its bound |
| --- | --- | --- | --- |
| `marrowgate` | 25; 35 | 8.7; 7.5 | 9.3 |
| `healthy` | 12; **21** | 4.3; 3.9 | 5 |
| Real Go | 43; 74 | 9.2; 5.3 | 10.5 |
| Real Java | 83; 91 | 3.6; 1.9 | 5 |
| Real Node in an incident | 64; 86 | 6.7; 4.2 | 8.2 |
| `production` | **58; 57** | 8.0; 7.5 | 8.1 |
| The same with probes | **63; 62** | 5.5; 5.2 | 6.6 |
| `busy`, seed 1 | 49; 71, from that record | 8.2; 6.9 | 9.3 |
| The shop, from timing | 1; 1, from that record | 8.0; 8.0 | 8.5 |

`healthy` is still under the 25% that it had before the surplus bound. Of the drawn processes' right requests 47% are sure, where 49% were, and of their background calls 24%, where 27% were.

The check depends on no clock. `production`'s traces were the same to the byte with 4 and 17 threads.

## What failed

Figures of `production` are its traces' error, from the record of the last two passes.

| Option | Result |
| --- | --- |
| No request is sure in a process's first three rounds, while calls are in hand | Bands from 2 fell from 33 to 29 on the 500 worst seeds. `production` rose by 0.4, and six tests' floors on sure requests failed |
| Calls in hand count as untaken until their class has 30 links | Rare classes with long calls took `production` from 7.2 to 12.8 |
| Calls that have left cap a request down to 0.85, not 0.92 | Bands from 4 were about half as many. But a pool's first pings cost 11 points of sure requests for minutes, under that test's floor |
| A surplus is judged against the method's unheld calls, not all its calls | `marrowgate`'s sure and exact traces fell from 32 to 15% |
| The usual level grows with the open requests | Nothing changed. A wrong guess at why storms are doubted |
| One usual level for all classes, at 5 or 6 times | As cheap, and three more bands from 6 |
| No doubt shared within a class or method | `marrowgate`'s catalog failed at 65 |

That catalog had a score of 7 on a 12 s run: from 0.99 it had twice the errors that it admitted, in all three instances. A request's shared doubt may now reach half a point, as a link's does, and the score is 3.

## Nothing was deleted

The older doubts in the engines were switched off, to see whether the last passes had made them needless. That was before the rules above.

| Switched off | Lines | Without it |
| --- | --- | --- |
| Claims | 740 | Three tests failed. In one, 25 of 59 requests that lack a call were sure |
| The sharing of unwanted calls | 60 | A sure request lacked its call in a test of pauses |
| The cap in `holders.rs` | 40 | A test of long requests failed |
| Bursts and swaps, together | 190 | A band of `production` scored 20. Five tests of the flag and of trades failed. The two were not fully tried apart |
| The stake | 80 | No test failed, and `production`'s traces gained 0.01. It stays, since it guards requests of over 40 calls, which no drawn process has |
| The square of the unproven rate, with the doubt of detached calls | 20 | Two drawn processes failed, with 5 times the usual level |

All of these come to 1,100 lines. The rest of `link` finds links, and [its ablation](matcher-ablation.md) still stands.
