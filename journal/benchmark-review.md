# A review of the benchmark

**Problem.** The benchmark is worth something only if no late, wrong or silent tracer passes it. This review was made by a model that had not written it.
Each suspected way was planted in `crates/rigs/load/tests/planted`, and run against the benchmark before and after "Catch tracers that keep quiet or play to the
benchmark's sample" (`e5da7e9`). **All sixteen passed before, and each fails now.**

## What passed

| planted tracer | why it passed | what catches it |
| --- | --- | --- |
| drops every trace that no export asked for | an export names its window 2 s before the deadline, and nothing else was held against the truth. At the peak it could lose 98.7% | windows that are read only after the run |
| links well only in those windows | the same | the same: their links may be 10 points worse at most |
| is late outside them, and says so | the same | the same: 90% of their requests must be complete |
| is late outside them, and hides it | the same | searches, which name no time, must have 90% of the true requests that meet them and are past their deadline |
| shows late traces just outside the window | that was excused as a clock's error | clocks move as many in as out (9 and 15, 32 and 23, 7 and 16 on real clusters) |
| pads an export with good traces | 95% in time read as 99.4% | a trace outside the times asked for is a fault |
| finds nothing, and pleads retention | the status was believed | only the operator's `--search-window` excuses an absence |
| refuses exports for 6 s | only the last export had to be answered | each must be |
| never marks a trace that lost records | such requests were only left out | 80% must be marked. A real cluster marked 456 of 462 |
| drops background calls; detached parts; the callee's side of failed calls | no sampled parent had to hold them | a count: the sample must have half as many as began in its windows |
| names a first failure in healthy requests | only failed ones were marked | a fault |
| always blames the entry, in a run with few failures | under 100 were not judged | 20 are, for each copy of the cell |
| changes a final trace's confidence | the fingerprint left it out, with the runners-up and the failure's reason | it has them |
| invents spans, in a run in parts | a stranger might be another part's | each part runs its batches again, and answers for its own hosts and for unknown ones |

Asking first at 10 s instead of 8 would not have helped: a tracer can hold any answer while it does the work, so only a question that names no time, or comes
too late to matter, tells what it does unwatched. My first unannounced windows were read as soon as the cluster had drained. That was before the last ones' deadlines,
and the tracer that guesses still passed, so they now wait up to 11 s.

## What was still open

None of these was planted then; the sizes were worked out from the limits. [The census](benchmark-census.md) says how each was closed or bounded.

| way | how large |
| --- | --- |
| Lose a few requests | The peak's worst day checks about 110,000, so one in 50,000 passes one run in nine. A loss of 100 ms in one piece is missed about nine times in ten |
| Lose calls, which then look wrongly linked | 3 points plus half the share of wrong links: 8 points at 90%, 15 at 75%. Any number under 20,000 links, down to the floors |
| Lose spans that no parent holds | Half of them. Of failed calls' callees up to six in seven, since a trace's several callees gave 1.8 to 3.6 times the count expected |
| Do worse where it knows that nobody looks | 10% of requests late, and 10 points of links. It needs code that watches the exports |
| Stall an export instead of answering that a trace is not there | Late traces then pass as complete, within the 1% that may be late |
| Jitter all times, and move late traces out of the windows | As many as the jitter brings in, twice over; searches hold it to 10% |
| Be wrong and sure | A tenth of sure links, half of culprits, a fifth of traces that lost records. A trace's own confidence is reported, not judged |
| Answer wrongly elsewhere | The culprit's name in a search hit, and all of the failures and map pages, are not checked. Queries may take 10 s |
| Find nothing, in a run of under about 5 s | Queries end before any trace is known |

The first three vanish with `--sample 1`, where one missing span fails the run. So a claim needs both: the peak, and one cell checked whole.

## Failing a tracer that is right

| rule | judgement |
| --- | --- |
| 90% of all inferred links | **Not a promise, and changed.** The promise is for instances with 500 requests at once. On `production` 83% of links are elsewhere, and no easier (75.3% overall against 74.7% for `5aeb9ab`), so a tracer that kept every promise could fail. What the design does forbid is being wrong with confidence. So now 90% of the links rated sure must be right (97.4% and 99.6% on real clusters), and half of all. A run with no busy instance still needs 90% of all |
| 99% of joins | Kept. Joins are exact, and real clusters got 100%. Agents over 10 s late could fail it unfairly, and no built-in workload has them |
| half of first failures | Kept: naming it is the main job, and real clusters got 99 to 100%. But at the peak 100 failures could be six requests and their copies, so the least count now grows with the copies |
| a request at a window's edge | All that 10 s of searches did not reach counted as lost. Now, after 200 searches, those asked after stand for the rest |

The share of right links at the peak is good to about two points, so a tracer at 91% can fail by chance, and one at 89% pass.

## The time to judge

[Mended later](benchmark-census.md#the-time-to-judge). With a development build on a machine at three times its capacity, 1.85M spans of one cell took 9.6 CPU seconds and 11 s, a quarter of it in page faults, and no function
over 8%. A third of the peak costs about 1.1 CPU seconds for each second that is run again, on only four threads, so about 35 s for the worst day. Smaller pieces for the rerun, and reading
windows again meanwhile, are the next steps. The marking and the count of calls now run side by side, and unannounced windows add a quarter to the sample.

## Two changes to `production`

Both were made after `5aeb9ab`'s accuracy had been seen. The busy services' new routes took it from 99.1% to 75%, which is harder. Express's order took it from 75.9% on a candidate to 87 to 89%, which is
easier, but the recording gives 86.0%, and the candidate was not like the recording. The larger gap is FastAPI: 94.6% simulated against 34.8% recorded.
