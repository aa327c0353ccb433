# The passes after the engines

## Can they go?

The aim was one assignment with background work, late calls and unseen parents among its candidates, and no passes that mend its output.
The flow has the first and the last. To see what that had made needless, each pass was switched off in turn, on an early build in which the flow leads every process.
The 63 tests of late calls, pauses, waits, timers and restarts were run; the fault tests were not.

| without | tests that fail | why it stays |
| --- | --- | --- |
| `holders` | 4 | Calls between pauses become sure background work |
| only its hints to the engines | none | Long reports keep 6% of their calls instead of 78%. No test held that, and one now does |
| `unwanted` | 2 | Requests are sure without their call |
| the sequels of `late_calls` | 1 | Requests adopt a queue's jobs |
| its doubt of calls just after a response | none | Only the search links those, so it can go when that does |
| `orphans` | 1 | The request that a vanished one robbed is not named |
| `lost_calls`, `abandoned`, the doubt beside undecided calls | none | Each is about 50 lines, and guards a promise whichever engine leads |

So none was deleted. Late calls did not move into the graph either. It keeps a request for a few seconds, and they come up to hours later, so the responses would need a store
of their own there too. And the search still leads some processes, which would lose them.

## What they cost

These are `production` at a scale of 0.02, replayed by a development build on a machine with a load of about 65. The first table is one run of 10 s with timers around each part.

| ns a span | with probes: observed processes | inferred, with evidence and no probes | leaves |
| --- | --- | --- | --- |
| the host: routing, lulls, collecting | 260 | 260 | 260 |
| admission to the window | 300 | 360 | 140 |
| `late_calls` | 170 | 240 | 120 |
| `holders` | 100 | 120 | 40 |
| the other passes | 100 | 230 | 50 |

That is about 1 µs, of 24 or more for all of linking. So the 140 processes that have over 80% of their calls observed were replayed alone, and timed from second 20 to 40.
They cost 3.5 µs a span, against an aim of 1, and leaves 0.3. A sixth of their spans still went through the graph, and a tenth through an audit as well.

| change, each alone | µs a span, in three runs |
| --- | --- |
| none | 3.4, 3.5, 3.7 |
| an audit ends after 100 calls if timing surely agrees, instead of 1,500. **Kept** | 2.8, 3.0, 3.0 |
| the graph stays for 32 spans after an unobserved call, instead of 200 | 3.3, 3.6, 3.9 |
| a host's fragments are collected in one allocation | 3.5, 3.6, 3.8 |

No share of right links or exact traces changed. The aim is missed. Most of what is left seems to be the graph, at about 10 µs for each span that enters it.
Linking claimed calls without the graph was not built, since under 2% of the spans that reach the flow are in processes that await claims.
