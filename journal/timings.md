# Timings: spans added up by sort and second, for TraceQL

## The problem

Four of six questions took 3 to 16 times ClickHouse's CPU on the same spans. Over 15 minutes of the peak a search took up to 7 s, and metrics read one trace in 5 to 28.

Bodies are packed by trace, with a code for each field of each operation and instance. Before its first span a commit costs 1.4 ms for its dictionary, and then about 100 ns a span.
For 3.1M spans in 35 commits that is 45 ms before any work, and ClickHouse answers three of the questions in 5 to 8 ms. No faster scan can close that.

| Option | Against it |
| --- | --- |
| A leaner scan and a lazy dictionary | By estimate 200 ms for the p99 by route, and still 30 ms for any question. Not built |
| Answer from the roll-ups | Their quantiles are within 12%, not 3.2%. They go by the root's start and by 10 s, and have no examples |
| Columns of starts and durations, by operation | By estimate 5 more bytes a span, on 17 |
| **Sums by sort and by the span's own second, in each part** | 0.85 bytes a span, and only some metrics |

A timing holds what a scan's cell holds, so both give the same answer to the bit, examples included. The tests compare them so.
Queries are evaluated on a made-up span that stands for the sort, so there is no second evaluator.

## Each change by itself

Milliseconds of CPU for 3.1M spans of `marrowgate`, by `measure_store` in the dev build. Old, new and ClickHouse ran at the same time on neighbouring cores, three times. The machine was busy.
Each question gains from one change only.

| Question | Before | After | By | ClickHouse's better order |
| --- | --- | --- | --- | --- |
| A service's slow errors | 49, 50, 49 | 1.1, 0.9, 0.6 | a term for a service's errors, with their durations | 7.8, 6.7, 8.1 |
| A status that no span has | 115, 123, 102 | 0.3, 0.2, 0.2 | a term for each code but 200 | 4.5, 4.8, 4.6 |
| p99 by entry point | 98, 133, 90 | 19, 14, 12 | timings | 94, 111, 114 |
| p99 by route | 662, 694, 533 | 65, 42, 38 | timings | 146, 191, 162 |
| p99 of one service's routes | 124, 92, 87 | 4.8, 3.3, 3.1 | timings | 4.7, 6.8, 5.2 |
| A service's slow calls | 110, 110, 92 | 136, 107, 93 | unchanged | 209, 255, 263 |

ClickHouse scans, and could be given projections too. Our scan is no faster than it was.

The first layout packed a service's sorts in one run, so every timing was decoded to reach the next. The p99 by entry point took 54 ms. Each sort now has its length, and is passed over.

A search for a service's spans over a duration still took 5.9 s at the peak, since long roots hid short spans. Asking each part's timings for that service's maximum made it 0.25 s.

**The price.** A commit takes 19.72 bytes a span instead of 18.87, on each copy. Encoding took 1,079, 918 and 1,021 ns a span against 998, 820 and 820.
A profile gives the new function 25 ns a span, without its share of packing. The worst day was not run for this change by itself.

## On a real cluster

Three nodes as processes, fed the simulated shop, with two on this release and one on `0bafb08d`; then all upgraded; then one killed. In each state 120 drawn searches and quantiles agreed with a plain evaluation of the export.
The old node exported the same traces as a new one, but for the field `doubt`, which it does not know. With 70,000 spans it is not known how many parts had timings.

## An overview by label

It took 53 s of CPU and 24 s on four cores, with a flat profile: a dozen roll-ups each recounted some 400 commits. Strides are now powers of two, so those samples are the same commits, and each commit's counts are kept.
The first such overview takes 9 s, and the next ones 3.4 s, for a mean of 10 s of CPU over five. One run each, with all six nodes on four cores. The aim of 1 s needs sums by label that are written with the segment.

The overview without a label takes 3.2 s of CPU, and was not changed here.

## Not solved

- Timings are read commit by commit, so 15 minutes of the peak are 27,000 reads, and a p99 by route still samples one in three. Digests of them would be exact and several times quicker.
- Labels are in no sort, so `by (resource.service.version)` scans.
- The counted costs of a scan are still about half of the measured ones.
