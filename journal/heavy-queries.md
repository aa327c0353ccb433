# Keeping heavy queries from ingest, light questions and a node's memory

**Problem.** Queries had threads of their own, and sums were held to half of the cores. That was taken for isolation, since [an earlier run](traceql.md#beside-ingest) had been behind with or without queries.
`scripts/measure_queries.py` showed otherwise. Three nodes on three cores needed about one core for ingest, and eight clients asked heavy questions.

| Beside them, in three alternate runs of the dev build | Alone | Before | After |
| --- | --- | --- | --- |
| Time to final, p90 | 1.0 s | 4.2, 10.5, 8.4 s | 1.0, 1.1, 1.3 s |
| The last minute's overview, p90 | 0.05 to 0.08 s | 1.8, 3.1, 2.1 s | 0.06, 0.11, 0.06 s |
| The same, slowest | 0.15 s | 2.3, 7.6, 3.3 s | 0.4, 1.4, 1.2 s |
| A TraceQL search, median | 0.01 s | 0.94, 0.82, 0.33 s | 0.01 s each |
| Heavy answers, whole of all | | 40 of 59, 11 of 32, 46 of 68 | 41 of 61, 15 of 42, 26 of 50 |

The machine's load was 100 to 280. The changes were measured only together.

## What was shared

- Queries ran at a niceness of 0, and linking at 5. So a query outranked ingest.
- Every TraceQL search waited for the slots of metrics, and so did the making of digests and the default overview, whose baseline makes it a sum of 15 minutes.
- A plain search or an export had no limit at all, and answers were compressed on the threads that take shipments.
- A node with one core ran its peers' queries on those threads too.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Refuse heavy queries while linking is behind | No. The harm is done by then, and an incident is when they are wanted |
| All reading at a low priority | No. On a full node the overview and the watch for incidents would starve |
| `SCHED_IDLE`, or a niceness of 19 | No. Readers take the locks of the catalog and of names. At 19 a holder gets 1.5% of a contested core, and at 10 a tenth |
| Judge a search by its plan | No. The same plan reads four segments or 400,000 |
| **Known heavy work starts low, and a search drops there after 50 ms of computing** | Chosen. Time is the thread's own, so a busy machine makes nothing heavy |

One trap was found by reading: a reader renews the status that all share, on its own threads. Begun by a heavy one, that could have made every answer partial.

The test gives simulated nodes a low-priority runtime that is never run. Commits, look-ups, searches and the present's sums must finish, and the heavy ones must not.

**Not solved.** The slowest light questions still take over a second. Heavy searches do most of that: with two of them alone the overview's p90 was 0.33 s, and with the other six clients 0.04 s. Each round of a search has its 50 ms anew, and drops only between segments.

## A million pods

A sum by instance held every cell three times: in the lanes, in the node's total, and in the answer.

| Option | Verdict |
| --- | --- |
| Add up by label where the pages are read | Not built. It would also be quicker, but the number of instances in a group does not add up, and other routes need the instances |
| Stop when the process's memory is high | No. Freed memory stays resident, so one large question would make all later ones partial |
| One budget for all questions | No. Several at once would each take a part, and all fail |
| **A limit of cells for each sum, from the memory limit; labels ask again in parts** | Chosen. At most four long questions run at once |

| A day with 1.17 million pods, at a limit of 1 GiB | Before | After |
| --- | --- | --- |
| By host, alone | 12 s, 1,815 MiB | 19 s, 504 MiB, and the same answer |
| Four questions at once | All partial after 9 to 13 s, 2,292 MiB | Three whole after 31 s, 690 MiB. The one by instance is partial, and says so |

The limit first held for every sum by instance. Another model's review found that a calm overview reads the whole fleet's, so a large fleet on small nodes would never have had an all-clear. Views of the present and verdicts of up to an hour are now exempt.

I had expected parts only to cost time. They also keep each task inside its 4 s, so answers are whole that a node with memory to spare gives up on.
