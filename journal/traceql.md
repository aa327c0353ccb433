# One query language over segments that are packed by trace

Only the built-in questions could be asked. TraceQL was chosen since its users know it, and Grafana's editors then work as they are.

## Decisions

- **The format stays.** The plan was to run on columns, but segments have none: a trace's fields are packed together. An outline therefore passes over every field's bits.
- **A search's filter becomes a query.** The old filter still travels between nodes, so an older node understands it. Two nodes of `0bafb08d` and one new one gave the same lists for four searches, whichever was asked.
- **Cost is counted, not timed,** so the same question draws the same sample.
- **Planning only rules traces out.** Its first form dropped a label's clause under `||`. An older test of searches caught that, and the drawn queries had not.

The figures below are from before [timings](timings.md), which has the present ones.

## Beside ClickHouse

One second of `marrowgate` with probes and labels: 3.1M spans, in merged segments. Milliseconds of CPU on a busy machine, the median of five, by `measure_store` and `scripts/compare_stores`.
Ours is the development build and decodes every dictionary anew. The counts agree, except that ClickHouse's test for a root finds two more in 99,086.

| Question | reqpath | ClickHouse, ordered by trace | ordered by service |
| --- | --- | --- | --- |
| A service's slow errors | 56 | 55 | 13 |
| A status that no span has | 123 | 8 | 9 |
| p99 by entry point | 115 | 210 | 164 |
| p99 by route | 757 | 365 | 266 |
| p99 of one service's routes | 107 | 140 | 11 |
| A service's slow calls, by structure | 112 | 630 | 500 |

The status took 1,132 ms at first, which was the worst gap. A part's dictionary lists its codes, so a search now passes over parts that lack the code.
That helps only with codes that are absent from most parts. Closing the rest needs a term in the index, and columns for the scans.

## Fifteen minutes of the peak

`measure_peak`, one node's sixth of 27,000 segments, with four lanes on three shared cores. Five runs each; the searches draw their service and duration.

| Question | Median | Slowest | Mean CPU | One trace in |
| --- | --- | --- | --- | --- |
| A service's slow errors | 0.20 s | 3.4 s | 1.7 s | 1 |
| A service's spans over a duration | 0.04 s | 7.4 s | 3.1 s | 1 |
| p99 by entry point | 2.1 s | 2.3 s | 4.2 s | 6 |
| p99 by route | 2.9 s | 3.1 s | 5.7 s | 28 |
| p99 of one service's routes | 1.6 s | 2.2 s | 3.4 s | 6 |
| A service's slow calls | 1.9 s | 2.2 s | 3.7 s | 5 |

The aims were 1 s for a search and 5 s for the others. The slowest searches miss theirs, and the metrics meet theirs only by sampling. The absent status was broken off after two minutes, before the change above, and not run again.
Each metric was allowed 1.6 s of CPU, so the counted costs are two to three and a half times too low here. They have not been refitted.

## Beside ingest

Three nodes and `bench` shared three cores, at 62,000 spans a second. Six clients asked an unsampled structural quantile without pause. One run each.

| p99 | Quiet | Asked |
| --- | --- | --- |
| Acknowledgement | 90 ms | 110 ms |
| Time to final | 6.7 s | 6.9 s |
| Other readers' searches | 19 ms | 404 ms |

Queries take at most half of a node's cores, but at the usual priority, so a node with none to spare is slowed.
