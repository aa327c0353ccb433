# A second review of the benchmark

**Problem.** The benchmark had gained a census, hunts and checks of pages since [its first review](benchmark-review.md). This review was made by a model that had written
none of it. It read `crates/rigs/load` and the scorer, and planted each suspected way in `tests/planted`. No real cluster was run, and the planted runs are small (200 to 450 requests a second).

**Result.** Seventeen tracers that were late, wrong or silent passed, and one right tracer failed. All but one are mended, and are tests now. **Some ways still pass**; they are listed below.

## What passed, and was mended

The mends are "Close the ways past the benchmark that a second review found" (`9c83a26`) and "Judge the census's share of complete requests, and read it compressed" (`538e77b`).

| planted tracer | why it passed | what catches it |
| --- | --- | --- |
| a quarter of its traces are 10 s late, and only hunts get them. It was reported 100% in time, whole and in two parts | it padded the census with a million repeated hits and dragged it past 15 s, so that its sums were not judged | the census has no time box, and a hunted trace must lie outside every window. The test no longer pads |
| one cell of 17 is late, and says so. It passed five runs of six as "100% in time, good to 0.00 points" | only 8 cells were run again for their truth. Cells are alike, but a tracer's trouble is local | the census's share of complete requests is judged |
| one unwatched trace in 20 is late, in the last 10 s | searches ended with the load: a third of the default run | they go on for 11 s |
| says that its clock moved by 1 s, and is 0.8 s late wherever nobody watches | searches used its first offset, and the judge its last | one offset |
| calls 6% of traces complete without a call, which comes 11 s later | that counted only as a wrong link | at most 1% may lack a call that came late |
| is sure of the wrong culprit in every trace that is read during the load | only the sample that is read afterwards had floors | both have |
| gets none of one service's links right, and rates all 1.0 | only the fleet's sums were judged | half of sure links, in each service and each instance's 5 s |
| gives an all-clear for the incident, and counts no failure in it | the finding was held against the tracer's own counts | true counts by time |
| gives an all-clear until the load ends | the overview was asked only afterwards | it is asked once during the run |
| gives an all-clear, or is sure of a bystander, in a run with no incident (two tracers) | the finding was not read | it is |
| is sure of an address that nothing called | any address was plausible | only that of a failed call, unless a harmed service has no agent |
| lists no group of failures, and says that it left one out | that excused any sum | only beyond 20 groups |

Three variants passed after those mends, until "Excuse less in the benchmark, and split the simulator's manual" (`f21862c`): an overview that blames the service which an
incident would harm, in a run with none; one that is sure of a slow bystander during the incident; and late calls marked `agent_late` instead of `late`.

**The right tracer** took 9 s over the census, and was reported 25.7% in time. The last watched windows were read only after the census. They are now read first.

## What still passes

This is as the review left it. [The census](benchmark-census.md#a-second-review) says what was then done about each.

One planted tracer does, and so is not among the tests. It calls 6% of traces complete without a call, which comes 11 s later as a trace with an early stamp and the false reason
`agent_dropped`. It is reported 100% in time, with 96% of links right. Lateness is taken from the stray call's reason or stamp, so one that lies about both is bounded only by the floors
on links and confidence. `Flaw::ExcusesLateCalls("agent_dropped:h1")` shows it.

These were worked out from the code, and not planted:

| way | how large |
| --- | --- |
| Link wrongly in a few cells | On three 8-core generators, 9 of each 17 cells of `marrowgate` have no truth, so one bad cell is missed in about half of the runs. The report's margin does not cover that. `production` is run again whole up to 40 cells a part |
| Break the fifth promise in the storm | An instance is busy by its mean over the run. On the worst day of seed 901, two instances hold 1,008 and 782 requests at once from second 50 to 80, with 17,000 links beside 527,000 busy ones, and neither counts. Busy links in the incident need 80%, and no one instance has a floor of 90% |
| Be wrong and sure | Half of one service's sure links; every culprit in a service where under a tenth of failures begin; any first failure's reason |
| Give live readers worse links | 10 points |
| Be calm or silent in the overview while it matters | It is asked once during the run, at a known time and with 10 s to answer, and those counts are not judged. The map is not asked |
| List a stretch of traces, and be unable to give it | 100 ms at the peak, or 1 in 1,200, misses the windows seven times in ten |
| Be late where nobody watches | 0.35 s by showing times 250 ms late, and up to 2 s by holding an answer back |
| Keep nothing on disk | No node is restarted, and the planted tracer is all in memory. The fault checker covers this |

## What was looked for, and not found

A way to lose a request or a span without lying in the census, the ledger and the map at once; to alter a span or break a tree unseen in a sample; to steer which requests are
owed, which links are busy or how many copies count, all of which come from the seed; or to combine parts that are missing or of another run.

## Against the aims

| aim | finding |
| --- | --- |
| The largest run is judged within a minute | **Not shown.** At half the peak, parts that kept up took 42 to 58 s, and one of an overloaded run took 202 s. That was before the census lost its time box. Ten times the peak was not run with this benchmark |
| Exit 1 when a promise is broken | Not for the first promise across a crash, nor for the fifth in the storm |
| `production` has the published shapes | All but two, which the docs state: 472 calls at p99 against thousands, and 10 processes on a host against 70. Its copies act alike, so the fleet has one cell's variety |
| Concurrency rises tenfold in the storm | On the database's four callers. The fleet's rises 1.7 times |
| Gaps and own work are those of recordings | FastAPI's fit is poor: 94.6% of links against 34.8% |
| The worst 5 s of sure links at full load | Reported, from the few instances that have 30 such links in the sample |
| `5aeb9ab`'s starting point | [Recorded](starting-point.md), with the benchmark as it was before both reviews |
