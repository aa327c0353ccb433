# Less work in the flow, and a cold crowd's endless run

## The problem

Linking cost 7.6 to 9.8 µs a span on the worst day, and the aim was 3. The crate was to fall from 35,790 lines to 27,000. **Both were missed.** The changes below save 11 to 26% on new seeds, and on one of them they cost links.
Before that, seed 3301 had to be explained: its busy instances got 93.9% of their links, where `0bafb08d` got 97.5%.

## Method

Thread CPU time in the `replay` example, built for release with eight code units, on a Xeon virtual machine at a load of 80 to 200 on 32 cores. It has no counters of instructions.
Equal runs on different cores differed by 20%. So builds were compared on one core, taking turns by the scheduler, where they differ by about 2%. Only ratios within a row count.
Inputs are one cell of `production` for 40 or 50 s with a storm. Seeds 3301, 8101, 8106 and 8201 to 8206 were looked at while tuning, and 9301 to 9303 were not. No live cluster was run for this page.

## Seed 3301

The crowded Go process, with no probes, got 63% of its links and not 92%. Each request ends with a loop of one to four calls, and 1,700 of those calls leave in a second.
The flow makes a long run cheap for any method, so that no method can take the others'. In a cold crowd it joined the short loops into runs of hundreds, and learned that requests answer after their slow call.
That plan has no way into the run or out of it, so it confirms itself. It happened in 1 of 28 cold starts. The search would have taken the process, but since `839904eb` a crowd with values is challenged only under 25%, and this flow expected 30 to 45%.
A false pool barred the challenge too.

| Attempt | The replay's bad start | Under `reconstruct --live` |
| --- | --- | --- |
| None, in the first 9 s | 48.9% | 48.0% |
| More weight for new steps to a class whose calls follow nothing. We guessed that those were lost calls | 48.9%. They all had a predecessor | |
| **A loop teaches only as far as a request owns it** | 82.8%, and the other 27 starts gain 0.2 | **49.8%** |
| That weight to the fourth power; for siblings too | | 49.9; 51.3% |
| A fresh model | | 44 to 52%. Amid the crowd it found the same run every time |
| A fresh model for which no run is cheap | | 44 to 80%, by small changes |
| **The search may challenge a flow with a fifth of its lessons in such runs** | | **87.5%** |

The third row was first taken for the whole fix, on the replay's word. But there the run was a loop, and under `reconstruct` a fan-out. `.ci/checks/accuracy` now has that very input.
The fifth row is a warning: a flow that starts cold amid such a crowd, as after a move with no saved model, may well find the run. The search then has the process, at about twice the cost.

## Where the time went

| One cell, before | ns for each of all spans, with values | With probes on three hosts in four |
| --- | --- | --- |
| The flow, for the Go process | 6,500 | 130 |
| The flow, for the others | 3,900 | 2,200 |
| The search | 4,000 | 2,900 |
| Challengers and audits | 1,350 | 1,100 |
| The passes and the window | 1,900 | 1,400 |

The flow alone got as many links as the contest did, or 0.06 points fewer, for a third less. So the largest gain was in choosing the engine, and not in a new search.

## Each change

| Change | Input | Cost | Links, in points |
| --- | --- | --- | --- |
| Start with the flow if a tenth of the calls have a value, not half | A cell with values, without Go | About −30%, in runs at different times | −0.01. The busy Express gains 0.4 when calm and **loses 3 to 4 in the storm** |
| Hard bursts go to the flow | Eight services with bursts | −39% | +1.0, but they are rated 4 points lower |
| An edge is one cache line, and holds its ends' stances; ids of 32 bits; sums without branches; no `powf`, `expf` or `logf` | Go; the others | −24%; −4% | +0.2; +0.02 |
| The lag is weighed again only if a neighbour has turned; cheaper surveys, crossings and bands; fewer vain lessons of waits | Nine processes | −5%, with the next row | +0.04 |
| Later watches for a queue last 2.5 s, not 6 | Go | −6%, with 1.5 s | The same |
| A crowd with evidence gets long rounds | Go; four other crowds | −10%; −17% | −0.2; +0.1 |
| A node is updated once its changes add up, and neighbours are not stirred | Go | 20% fewer updates | −0.01 |

The last row cost the real Express from timing alone some sure links, so a process with no names has a finer tolerance. It then gets the links that it had.

All together, one run each, on three new seeds with probes and 30 s. The older build lacks some later bounds on ratings, and the newer had a tolerance of 0.06 without names.

| Seed | µs a span | Links right | Traces sure and exact |
| --- | --- | --- | --- |
| 9301 | 5.57 to 4.83 | 99.20 to 99.25% | 72.9 to 74.3% |
| 9302 | 5.33 to 4.74 | 98.77 to 98.80% | 67.9 to 69.1% |
| 9303, with no probes on the Go or the Express process | 12.79 to 9.45 | **97.61 to 97.27%** | 77.0 to 75.9% |

On seed 9303 Go fell from 89.0 to 85.8%, which was not traced, and Express from 97.2 to 95.3%. On the seeds that were tuned on, the saving was 26 to 33%.

**No tolerance without names passes everything.** At 0.15 and 0.13 the shop has no 5 s with 200 sure links. At 0.06 `busy` has a calibration error of 2.42, over its bound of 2.
At 0.1 both pass narrowly, but one process of `known_issue_threads_that_all_requests_share_name_none` gets 89.8%, under the promised 90%.

## What failed

| Attempt | Result |
| --- | --- |
| AVX2 and BMI for the whole crate, which bounds what dispatch at run time could give | −1% on Go and −2% elsewhere. The loops are short, and wait for branches and loads |
| Reading an update's edges, stances and labels ahead | −1% |
| Any process with bursts starts with the flow | −55% on those services. But failed requests that come together lost their calls, and good processes were flagged. So the search goes first, and must be dear and in doubt |
| A dear search only loses its handicap | −1 to −7%. Its ratings are 12 points bolder on the same links |
| Long rounds for any crowd that the flow leads | A crowd that goes by timing then gets other links in a backlog |
| Eighteen of the flow's bounds, each moved by a factor of two to ten | Express stayed between 94.4 and 94.8%, where the search gets 96.3%. Its loss is in retries, and sharper gaps did not mend it |

## The distance from the floor

| Stage | Now, in cycles | The floor | How that is counted |
| --- | --- | --- | --- |
| Attaching a call with one or two candidates | 2,300 to 5,000 before these changes, which took a tenth | 300 | Two look-ups in a table, and six cache lines written |
| Taking it in, deciding and learning | 4,000 | 600 | Three copies of a span, and one rating |
| An update in the Go crowd: 15 edges, 25 arcs, 35 labels | About 11,000, from 15,000 | 1,500 | 20 cycles for each arc, edge and label |
| Updates for each of its nodes | 8, from 10 | 3 | Once each way, and once more |

No function has over 3% of the time outside the Go process. The rest of the gap is thus in the number of mechanisms that each node passes, and each of those holds up some test.
Threads within one process would save no processor time. Lending the flow's model would not help a day on which all instances start together. Neither was built, nor a shorter way through the passes, which are a fifth of what is left.

`marrowgate` goes by timing, so it gains little. In a hurry it costs 2.8 µs and not 4.9, for the same 99.12% of links, but fewer are sure in some services. Nothing was deleted: the search, `routine` and the flow each still win somewhere.
