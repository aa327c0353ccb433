# Accounting for every trace in the benchmark

**Problem.** [The first review](benchmark-review.md#what-was-still-open) left nine ways to pass with a tracer that is late, wrong or silent. Most had one cause: only 1.3% of the peak
was held against the truth, and the cluster was told which 1.3% while it could still act on that. A lost call also looked just like a wrong link.

## Every span

The worst day is 370M spans in 12M traces, and must be judged in a minute.

| option | cost | verdict |
| --- | --- | --- |
| export everything | 160 GB of JSON, or 56 GB of binary pages, at 2 Gbit/s a generator | on paper, no |
| a count and checksum for each host and second, and fetch some of those cells after the run | a span is fetched with its trace, and half of `production`'s calls are in traces of about 1,400 spans that last two seconds. One instant of the peak is then about 4M spans | on paper, no. It checks no more spans than windows do, at several times the cost |
| ask the cluster for a checksum | a new route that `5aeb9ab` lacks, and as easy to forge as the ledger | no |
| **list every trace as a search hit** | about 400 bytes a trace, before compression | exact for requests, their outcomes and the sum of spans, through the index that readers use |

Users' requests are summed in 1,024 buckets of ids and hashes, on the generators as they ship and again from the hits. The sums of parts add up, so each part lists a third of the time without
knowing the others' requests. One request in a million may differ, because a user's sequence number can collide with a call's, and such a request is then no root.

A tracer can still list what it cannot give. No aggregate helps there, since it saw every span and can compute any sum. So that bound is statistical, and the report states it. What the census adds is order: it comes
before the judged windows are named, so an export must have exactly what was listed. That replaced the searches for requests near a window's edge and the rule that as many must cross in as out.

**A lost call or a wrong link.** Comparing two counts of links allowed 8 points of loss. But a span lies inside its trace's root, so it can be hunted: export the traces through its instance that overlap its start.
On `production` at 0.04 (seed 405, a tenth sampled), 5,717 spans were not with their true traces, and all 1,422 that were hunted in 5 s were found. That bounds losses at 1 span in 9,000. My first version gave every kind of
span equally many hunts and added up their bounds, and reached only 1 in 500.

## Lateness where nobody looks

| option | flaw |
| --- | --- |
| first ask for a window at its deadline | an honest export takes time too, so a leader's loss would count as 1.5% late |
| note the export's cursor every 100 ms, and later see between which two a trace lies | a cursor is opaque, so a tracer can backdate. About 40 exports a window |
| **search for traces that have just become due, and ask the same again after the run** | one complete trace that was not there the first time is a broken promise. It needs no truth, and replaced a floor of 90% |

A tracer can hold any answer while it finishes the work, so the time of answers bounds what it hides. An answer over 2 s now fails, which is also the target when a node is lost.

## Confidence

| on one cell, with an incident from second 10 to 25 | `production`, seed 401 | `marrowgate`, seed 402 | `5aeb9ab` on `production`, seed 406 | limit |
| --- | --- | --- | --- | --- |
| calibration error of links; of traces | 1.0; 4.7 | 0.9; 6.7 | 3.4; 20.2 | 5; 10 |
| sure traces that are exact | 96.0% | 95.6% | 79.8% | 90% |
| sure first failures that are right | 99.9% | 99.9% | 94.3% | 90% |
| sure links in an instance's worst 5 s | 72% | 98% | 23% | 50% |
| requests that lost a record and are marked | 10 of 10 | 20 of 23 | 9 of 11 | 90%, less two deviations |

A flat 90% for the last row failed the second run by chance. A rule that 90% of calls must lie on the map's edges failed a right tracer whose agents lost a tenth; the census gives the exact number.

The first runs on six machines found a wrong answer that no earlier check could: the overview put about 220 of 1,046 failures on one service that had 15 to 28.

## A second review

Another model planted tracers against this, and those below passed. One right tracer failed, because the census ran before the last watched windows were read.

| passed | now |
| --- | --- |
| outlasts the census's 15 s, and hides late traces | the census always ends, and a hunted trace that its window's export lacked is a fault |
| is late only in the last 10 s | searches go on for 11 s after the load |
| gives an all-clear with no failures counted, or only while the load is on; blames any address; leaves all groups out | the overview's counts are held to the truth of its period, and it is asked once during the run |
| blames the service that an incident would harm, in a run with none; calls a bystander slow while requests fail | neither is excused |
| is wrong and sure in one service; or only in watched windows | a floor for each service and each instance's 5 s; both samples have the floors |
| seals a request without a call, which comes late by itself | such calls are counted, in the sample and by the hunts |
| moves its clock during the run | the first offset holds throughout |
| is late in one cell, which the part did not run again | the census's share of complete requests is then judged. Judging it in every run failed a right tracer that lost records in bursts |

[Its verdict](benchmark-second-review.md#what-still-passes) still had these:

| way | now |
| --- | --- |
| a late call lies about its reason and its stamp | searches with no condition count the lone calls that were due and not there, by the benchmark's clock |
| the storm's instances are not busy by their mean | links are also tagged by whether their instance held 500 requests in that second, with the floor of 90% |
| one cell's links are wrong | every cell is run again, which takes three times as long for 17 on 8 cores |
| half of a service's sure links, or its culprits, are wrong | 75% of each. On `marrowgate`'s runs on six machines the worst service had 96% of its sure links right |
| watched links are 10 points worse | their own margin of error |
| the overview is asked once, at a known time | four times at random, and its counts are judged |
| 100 ms are listed and cannot be fetched | one look-up in each 20 ms |
| nothing is kept on disk | a cluster that the benchmark starts is killed and restarted before the census. Otherwise the report says that it was not |

`docs/benchmark.md` lists what is left.

## The time to judge

Running the seed again costs 12 s of CPU for each cell of `marrowgate` and 17 s for five of `production`, for 120 s of traffic on a machine at twice its capacity. It is spread over the event queue (19%), the handlers and
the allocator, with no cheap cure. It now copies only traces that readers met, behind a bitmap of ids, and the tables of spans keep neighbouring ids together.

A part of the peak has 17 cells of `marrowgate`, which is three rounds on 8 cores. For a while it took as many as it had cores, at random, and the times below are of that. One bad cell then went unseen in half of the runs, so all are taken again.

On separate machines, half the peak for 55 s in two parts, before that choice and without compression: drained at 14 s, listed at 18, samples read at 26, judged at 42 and 48 s. The samples' 2.2 GB filled the generators' links, so reads after the
run are now gzipped. With both, in seconds after the load, on `marrowgate` in three parts:

| run | drained | listed | samples read | judged |
| --- | --- | --- | --- | --- |
| 69M spans | 14 | 16 | 21 | 43 |
| the peak, 139M spans, a third of them late | 15 | 29 | 37 | 58 |
| the worst day, 371M spans, up to 40 s late | 41 | 81 | 88 | **133** |

The census was then bound by the nodes: a page of 2,000 hits decoded every row of each page of rows that overlapped it in time, and long requests make that seconds' worth. A search now reads a row's start before the rest of it.
Running the seed again in step with the census would hide about 10 s more, and was not built.
