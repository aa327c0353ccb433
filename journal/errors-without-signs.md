# Errors that leave no sign

## The problem

After [the worst-case bounds](worst-case-ratings.md), about 1 of 500 drawn processes still had an over-rated band: 7 of 4,000 fresh ones. In seed 71047, 202 of 466 sure requests were wrong.
The first attempt, `df255682`, mended three seeds and cut `marrowgate`'s sure and exact traces from 29 to 8.5%.

The last two passes change no link. So their input was written out once for 5,000 drawn processes and 17 recordings, and rules were tried on that record. Each band got a score, the exponent of the judge's bound, which fails from 9.2.
Bands from 4 up were read too, since they show a cause before it fails a seed.

## Causes and rules

| Cause | Seeds | Rule |
| --- | --- | --- |
| An engine learns a parallel step from its own mistakes. The requests that made those calls learn that they make none | 71047, 71316, 72549, 100056, 101183 | A call beside another, in no fan-out and beyond its method's mean count, is presumed to be lacking elsewhere (`surplus.rs`) |
| Two requests trade a run of calls. The engines rate it like the runs around it | 22042, 25261, 102226, 102545, 401786, 502011 | Requests that cross twice are doubted, by how well the gaps fit the other way and how often the process acts out of turn (`trades.rs`) |
| A job's rate in idle periods excused all lone calls of its class, with a margin of two deviations in its favour | 71770, 100332, 102062, 104492 | One deviation stays unexplained |
| Lost calls counted for a quarter, or not at all in a class that no request had made | 100995, 201226 | They count in full |
| Probes miss a call between two rare pauses, and another method adopts it | 801300 | A request that they saw is unsure after a rare pause (`rare_pauses.rs`) |
| In a cold start, a class's undecided calls stopped counting once one was left alone or adopted | 301901, 302185 | They count until as many have left, and a class's first 30 links set no usual level |
| Late calls passed for an idle timer's: by the few at one lag, or by evidence that nothing tested any more | 401746, 700319 | That alibi needs ties that are believed, and four in five of the class's lone calls |

## What was tried

| Option | Result |
| --- | --- |
| Every call beside another may be a surplus | `marrowgate` fell to 0.6%, since its fan-outs vary in width. Leaving out calls that begin within 0.2 ms of a sibling gave 28% and mended the same seeds. That, and not the rare pause, was the first attempt's flaw |
| Lost calls borne by each method and count of calls | It mends 701370, as the sharing of unwanted calls does. Requests beside a job of their class fell from 63 to 50% sure |
| A surplus counts only by its link's doubt | 72549 stayed. After 20 s the engine is sure of its wrong step |
| No margin on a job's rate | 104492 stayed, with 54 of 54 sure requests wrong. Its job makes nine calls for each of a request's |
| The job's rate taken a deviation too low | Requests beside a steady job were unsure 6% of the time, where their test allows 2% |
| Fixed odds for a crossing in order | Saturated event loops were rated 10 to 12 points too low |
| Trades between different methods | `slow-database` lost 5 points of sure and exact traces, for one band at a score of 5 |
| A gap may differ by a factor of 2 in the other reading | Traded runs landed at 0.98, in bands that held little else. A factor of 4 costs 0.2 points |
| An idle timer's lags must be steady | A wrong guess: the calls that were seen to follow a response did have one lag |

## Fresh seeds

Each set was drawn after the last one's failures were mended.

| Seeds | Over-rated |
| --- | --- |
| 200000 to 202399 | 1 |
| 300000 to 302399 | 2 |
| 400000 to 402199 | 2 |
| 500000 to 502999 | 1 |
| 600000 to 602399 | 0 |
| 700000 to 702399 | 3, of which one came from a deletion that was then taken back |
| 800000 to 801999 | 1 |
| 900000 to 901999 | 1 |

So the rate has fallen from about 1 in 500 to about 1 in 2,000, and not to zero. These are bounds that were fitted to failures, and no proofs.
The last failure, 901320, was [mended later](first-signs.md), with 702329. One method loses a late call in 6% of its requests, and the measured rate lags behind that for the first four seconds: 15 of 244 requests from 0.99 up are wrong.

Seed 702329 seemed beyond mending. Its first four requests end before the process has made any call, and all four make one half a second later. Until then its records are those of a process that never calls.
The test leaves out the capture's first two lags for that reason, but this process's first request came later.

## Deleted

Each rule was switched off, and judged on 900 of the drawn processes, among them all that need any bound, and on the recordings.

| Rule | Without it |
| --- | --- |
| Doubt of links that nothing prompted or that probes missed (`guesses.rs`) | No band changed. The surplus covers them |
| Three terms for classes that come late or are not understood | One band rose to a score of 7, and fell again once all riders of a batch were doubted, not only the first |
| The record's count of undecided calls in new classes | 1.3 points more of `production`'s traces were sure and exact |

Kept, since bands failed without them: twins, riders, the shared half point, strays' adoptions, undecided calls and the doubt of alibis. Without the cap in `holders.rs`, a test of long requests failed.
Without the engines' sharing of unwanted calls, a test of pauses and seed 701370 failed. It now lowers a request to 0.85 at most, which brings `production`'s traces a point nearer the truth.
Undecided calls are the dearest rule: without it 66% of real Go's traces would be sure and exact, and twelve drawn processes over-rated. `link` has grown by 199 lines, since the new rules are longer than those that went.

## Work after a timeout

`score` held against a trace the callee's work after its call had timed out. That is another trace with its own confidence, which was not judged at all. Now each answers for its own spans.
The slow database's traces were 3.8 points too high by the old count, and are 0.3 by the new.

The old count had also hidden that a storm's traces are rated too low: `production`'s error went from 6.8 to 8.8 with the later traces counted, over its bound of 8.1. Multiplying the two confidences, as the tree does, was worse: 8.3 against 7.8 with evidence.
The limit on unwanted calls' doubt paid for most of it. The later traces were also taken out of the calibration for a while, which a second reader found to be a looser check: no rating of theirs under 0.9 was judged.
They are counted again, and no bound was moved. `production`'s error is then 8.02, so almost no room is left.

## Sure and exact traces

In percent, from the record of the last two passes, cold start included. Its figures for the three real stacks differ from `replay`'s in [the earlier table](worst-case-ratings.md#what-it-costs).

| Input | Before these rules | After |
| --- | --- | --- |
| `production`, timing alone | 55 | 57 |
| `production`, values | 63 | 63 |
| `production`, probes | 64 | 64 |
| `marrowgate` | 29 | **26** |
| `busy` | 46 | 49 |
| Real Java | 78 | 84 |
| Real Go | 40 | 43 |
| `healthy` | 25 | **12** |
| `slow-database` | 45 | **38** |
| `dead-grpc-server` | 31 | **24** |
| Right requests of drawn processes | 51 | 49 |

The gains come from counting a rare method as 30% of the requests, not 15%. The real stacks lose mostly by the surplus.
