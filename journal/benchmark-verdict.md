# A benchmark that can fail

**Problem.** `5aeb9ab`'s benchmark exited 0 when nearly every trace was late. It judged neither lateness nor accuracy, took the
cluster's stamp for the time at which a trace was final, let unanswered queries pass, and never asked whether a search had left something out. Its sample was drawn from the
answers at fixed times, so a trace that was never stored could not be missed. One part ran the whole fleet's seed again, which
at ten times the peak was never waited for. And it read the nodes' binary pages, so it could judge only its own build.

## The sample

| option | why not, or why |
| --- | --- |
| sample true traces, and export all that might hold their spans | a wrong link or a detached call can move a span seconds away, so each 13 ms window needs seconds of margin. Not built |
| follow some entry instances for the whole run | no edges in time, but only a few entries are ever checked, and the cluster knows which. Not built |
| time requests by searches, and check content after the run | the cheapest for the nodes, but searches have no cursor, so each poll repeats the window. Not built; worth it if the reader's cost comes to matter |
| **export random windows as they become final, and count the true requests in them that never came** | one reader gives time, content and silence |

A window's edge is fuzzy, since the cluster shows corrected times. One millisecond of 13 would swamp a target of 99.9%. So a true
request that was not exported is searched for, and is excused only if its trace lies just outside the window.

Asking for a window tells the cluster that it is sampled. Two in three are therefore first asked for 8 s after they began.

The sample's calls give the share of right links only if every call is in some trace. A tracer that drops its doubtful calls would score
100%. So links are also counted from the other end: of the calls that the sample's requests really made, how many they hold. On
`production` at scale 0.02 for 40 s (its draft before it was frozen), the two counts were 83.33 and 83.29% with everything checked. With a tenth
sampled, in a second run on an overloaded machine, they were 82.87 and 84.75%, and exact traces 93.5% against 93.1%. I had expected the two to agree within
tenths. They do not because half of all calls are in 1% of the traces, so the gap that fails a run grows with the share of wrong links.

## The reader's cost

Six nodes of 8 cores, `marrowgate`'s peak with prompt agents for 60 s, seed 301, three parts. The third row ran on other machines of the same kind.

| reader | lag, most | cores in the last 20 s of load | spans per CPU second | to final by stamp, p50 | by reader, p50 |
| --- | --- | --- | --- | --- | --- |
| the first benchmark's | 7.9 s | 32 | | | |
| 2% of the time, exported by time alone ("Make the benchmark able to fail", `e1a8874`) | 13.6 s | 35 | 89,900 | 10.0 s | 12.6 s |
| **1.3%, with a condition that every trace meets** | 6.8 s | 30 | 96,700 | 6.4 s | 6.6 s |

My first reader changed what it measured. An export with no condition is taken for a bulk export, so the node that is asked fetches
the segments and decodes them itself, and each poll went to another node. With `min_duration=0` the work goes to the node that wrote the segment, whose caches have it.
The last two columns are the first part's.

## Planted tracers

`crates/rigs/load/tests/planted` has a tracer that knows the truth, and 19 flaws for it, each hidden behind a clean ledger where that is possible: late with
early stamps, honestly late, all too ready to say incomplete, hiding traces, calls, callees or errors, swapping calls, blaming the entry,
inventing, repeating, shifting or changing traces, four ways to spoil queries, miscounting, and never sealing. Each fails for its own reason, and
without a flaw it passes whole, sampled and in parts.

Three floors went beyond the promises, since without them a tracer that is wrong everywhere but on busy instances would pass: 90% of all inferred links,
99% of joins, and half of first failures. [A review](benchmark-review.md) changed the first, found sixteen more tracers that passed, and lists what is still open to a cheat.
