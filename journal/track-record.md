# Alibis for background work, and a process's record

## The problem

A call with no parent was sealed at 1.0 until a detector objected, and cost no request anything. Thirteen known bugs were that one default: A38, A39, A40, A51,
K129, K471, K603, K605, K701, K762, K901, L4 and WB10. And one formula, fitted offline, rated every process. On three recordings of a real stack, 40 bands of single
processes held more errors than their ratings admitted. HAProxy had 125 wrong links among those rated 0.999, where 11 might be.

## The rules

- `lone/`: a lone call is unproven without an alibi, and requests lose the rate of such calls. Failed ones fall on the requests that failed with no failed call (K901).
- `track_record/`: the last step lowers links and requests by their class's recent doubt, lost calls and youth.

[matching.md](../docs/internals/matching.md#calls-with-no-parent) has both. They replace `lost_calls.rs`, the odds of a class's first eight calls, the share of late sequels, the cap on a
method's first long requests, and the exemption that one lone call gave its class after a gap. The crate still grew by 600 lines: `holders.rs` and `late_calls/` also link and flag, so they stay.

## What it costs

`reconstruct --live`, scored with `score --after 10`. Each cell has `0bafb08d`, and then this change. Simulated inputs have seed 201. The share of right links is the same in each row.

| Input | Traces sure and exact, % | Sure traces that are exact, % | Traces' error |
| --- | --- | --- | --- |
| `shop`, simulated | 96.5; 96.5 | 99.8; 99.8 | 1.8; 2.2 |
| `marrowgate` | 67.7; 66.7 | 97.3; 97.5 | 1.4; 2.1 |
| `production`, with probes | 88.1; 87.7 | 99.7; 99.7 | 4.0; 4.4 |
| A capture of Node | 99.3; 99.3 | 100; 100 | 0.7; 0.9 |
| Of Node in an incident | 90.1; 89.0 | 99.7; 99.7 | 2.6; 2.9 |
| Of Java | 95.0; 94.9 | 99.4; 99.4 | 0.6; 0.9 |
| A real stack, healthy | **31.6; 25.5** | 98.5; 98.9 | 10.3; 13.4 |
| With a slow database | 66.8; 65.9 | 90.5; 91.2 | 9.3; 9.0 |
| With a failure behind TLS | 69.2; 68.0 | 97.1; 97.5 | 3.1; 2.8 |
| With a dead gRPC server | **68.2; 59.1** | 97.1; 97.9 | 2.6; 2.9 |

The aim was to lose at most 2 points, and two recordings miss it. With the dead server, about 970 failed requests are unsure for `late_calls`.

Cold crowds pay most, since their first requests leave before any call that they lack can show. In `missing_calls.rs`, sure requests fell from about 97 to under 60% in the first 1.5 s
of 300 at once, and from about 60% to a third where the capture begins amid them. A pool's idle ping costs its process's requests their first minute.

## How strong the bounds are

The bounds that suit the worst process rate all others too low, and `.ci/checks/accuracy` allows traces an error of 5 points either way.

| Shared doubt, and share added to a link's own | Over-rated bands, three recordings | Traces' error, short `marrowgate` | Sure and exact after 10 s, `marrowgate` |
| --- | --- | --- | --- |
| None | 40 | 3.9 | 67.7 |
| 1 point, 1.5 (`bd8c210f`) | 3, on two of them | **6.6** | 63.5 |
| Half a point, 1.0 | 12 | **5.6** | |
| **Half a point, 0.5** | 17 | 4.9 | 66.7 |

The strong bounds failed six cases of that check, all by doubting too much. The last row left over-rated bands, mostly in HAProxy, PgBouncer and a gRPC thread pool.
Its added share has since given way to the signs below.

## Twins

Those three processes mostly make one call a request. Two such requests are *twins* if each lies around the other's call. Their errors go by that, and hardly by the rating. These are the wrong links among those rated 0.96 or more, from timing alone:

| Process | With no twin | With one |
| --- | --- | --- |
| HAProxy | 0.2% of 20,900 | 13% of 1,500 |
| The gRPC pool | under 0.1% of 6,400 | 8% of 560 |
| PgBouncer, behind a slow database | under 0.1% of 15,600 | 5% of 1,400 |

Over all ratings, one twin makes about 15 to 25% wrong. So a twin gives odds of one to six. That adds 0.8 points to the traces' error on `marrowgate`, whose proxies keep their order.
Limiting the odds to 15 times the class's mean doubt saved a tenth of a point, and over-rated a generated proxy whose trades leave the records of its usual order. Full odds for every twin rated a saturated event loop 9 points too low, and left a queued pool with no sure link. So requests that queued only have their own doubt multiplied.
With twins, and with no share added to anyone's doubt, `healthy` and `slow-database` fell from 15 over-rated bands to 1.

Hiding shared values from timing was not built. These recordings are judged without any, so it could not have singled their processes out.

## The second look at drawn processes

| Seeds | Cause | Change |
| --- | --- | --- |
| 1033, 1059, 1159 | Late calls that probes miss are learned as a step of whichever request is open | Such a link gets twice its class's mean doubt, and all requests bear four times the doubt of those links |
| 1049, 1113, 1149 | The next request in a queue calls as the last one responds. Its call was charged as half an error to one request | It spoils two |
| 1130 | Detached calls went to another method than their own, which bore nothing | Every request bears twice their doubt |
| 1013, 1035, 1091 | In the first second, late calls wait beside open requests, and did not count as undecided | They count |
| 1184 | Calls a millisecond late passed for a timer that requests set back | Such a timer waits 50 ms or more |
| 46 | A timer's calls are adopted | A class that nothing prompts gets four times its mean doubt beyond 2% |

The first forms doubted too much. On short `marrowgate` in `replay`, the traces' error was 5.4 before:

| Form | Traces' error |
| --- | --- |
| Every unprompted link gets twice the doubt of its like, from a prior of 10% | 7.0 |
| Every request bears the doubt of those | 7.0 |
| A class's undecided calls count until eight are decided | 6.5 |
| All of those, twins, and detached calls | 9.8 |
| The forms above | 6.5 |
| Undecided calls lower a request to 0.85 at most, since most will find their requests | 6.0 |
| Beside a trace's worst doubt, another counts 0.15 + 4d² times, not 0.15 + 15d² | 5.2 |

The added share had also covered for late calls whose rate was still rising: without it, a fifth of 40 sure requests lacked one. Requests now lose four times the square of the rate of unproven calls too, down to 0.85.

A wrong guess: that calls which probes miss would show as unprompted. The flow leads there, so the search's reactions are still its prior, whose 99th percentile is seconds.

**Cost.** Of the generator's right requests, 58 and 61% are sure on two sets of fresh seeds, where 63% were on the earlier ones. On the twelve seeds above it fell from 37 to 13%. Sure and exact traces, cold start included, went from
21.8 to 21.3% on `healthy`, 59.0 to 55.6% on `slow-database`, and **56.7 to 40.6%** on `dead-grpc-server`, whose HAProxy has the most twins. Before the last changes to twins, they went from
49.1 to 44% on short `marrowgate`, 71.6 to 70% on `production` with evidence, and 76.2 to 72% with probes. Links right are the same on each.
`failure-behind-tls` was not tuned on, and has no over-rated band.

## The flag

Requests that arrive in bursts get 85 to 89% of their links while the engines expect 95%. Of 22 drawn processes under 90%, six were flagged for under half of the time. Errors now count twice for the share of requests
that come in bursts, and all 22 are flagged throughout. Of 80 on fresh seeds, two are flagged for less than 90% of the time: 86% at 89.1% right, and 51% at 90.0%.
Of 72 more, none is.
The cost is that fresh processes over 97% are flagged 15% and 11% of the time in those two sets. The test's own seeds have 4%, and it allows 10%.

## What is left

These were then closed by [giving up ratings that are right both ways](worst-case-ratings.md).

- **The generator over-rates 6 of 400 fresh seeds,** where it was 11 of 200: six of 5000 to 5199, and none of 7000 to 7199. In 5019, 5039 and 5060 other requests adopt one method's late calls, and the doubt is spread over all methods.
  In 5050 and 5115 a timer's calls are adopted, in the first case into a class that requests call too. In 5002 a request's call takes a timer's place 4% of the time.
- Express in `healthy`, which is flagged at 67% right, has twice the errors that its links from 0.9 admit.
- Ten seconds of `production` with evidence have 20 over-rated bands. Most are of processes that learn in their second second to give one request two like calls, and some of those are not flagged.
- Charging a process's lost calls to its smallest method would mend the first three. It was not tried: `.ci/checks/accuracy` has no room left for more doubt.

## Tried in vain

| Option | Result |
| --- | --- |
| Counting doubtful links as lost calls (`67a4d766`) | Dropped for the simpler rule. Its figures were not kept |
| Adding to a link's doubt also where its class's mean is over 7% | It moved the over-rated bands from PgBouncer to HAProxy |
| No request counts as settled while any earlier call is undecided | Sure requests of a cold crowd fell from 59 to 34%. As many drawn processes were over-rated, 2 of 160 |
| The lower of the lone calls' doubt and the request's own, in place of both | 1,382 requests lacked a parallel call where 1,270 might |
| Excusing a class's first 16 lone calls as a timer's, in place of 8 | The first requests with late calls were sure again |
| A larger term for links of a class that partly passes for a job's | No help for seed 46, whose timer is adopted before any call of it is left alone |
| Fading a job's calls in lulls by their number, and the lulls by time | A wrong guess: a busy job's alibi was gone 4 s after the lull |

## Drawn processes

`tests/link/drawn.rs` draws routes with optional, paused, parallel, unawaited, late, queued and batched calls, beside jobs, and judges each band of each process.
Of seeds 0 to 59, on which it was tuned, one is over-rated and kept as a known issue. Of the fresh seeds 1000 to 1199, **11 are over-rated**. Nine of those have probes that miss one class of calls.

## The judge

The fault judge allowed no miss above 0.99, which true ratings of 0.991 must break, and pooled all else. It now holds each band of each process against what it admits.
`scripts/plant-bugs over-rated` keeps a tenth of each trace's doubt. The judge then finds 46 traces from 0.9 to 0.97 without a call, where 5.7 might be.

After a cut of 70 s, 1,258 sure traces had once been inexact where 186 might be (K904, on the [line that was held back](held-back.md)). The simulation does not repeat that: 17 of 5,077, where 118 might be.
