# The passes after the engines

## Can they go?

The aim was one assignment with background work, late calls and unseen parents among its candidates, and no passes that mend its output.
The flow has the first and the last. To see what that had made needless, each pass was switched off in turn, on an early build in which the flow leads every process.
The 63 tests of late calls, pauses, waits, timers and restarts were run; the fault tests were not.

| without | tests that fail | why it stays |
| --- | --- | --- |
| `holders` | 4 | Calls between pauses become sure background work |
| only its hints to the engines | none | Long reports keep 6% of their calls instead of 78%. No test holds that |
| `unwanted` | 2 | Requests are sure without their call |
| the sequels of `late_calls` | 1 | Requests adopt a queue's jobs |
| its doubt of calls just after a response | none | Only the search links those, so it can go when that does |
| `orphans` | 1 | The request that a vanished one robbed is not named |
| `lost_calls`, `abandoned`, the doubt beside undecided calls | none | Each is about 50 lines, and guards a promise whichever engine leads |

So none was deleted. Late calls did not move into the graph either. It keeps a request for a few seconds, and they come up to hours later, so the responses would need a store
of their own there too. And the search still leads some processes, which would lose them.
