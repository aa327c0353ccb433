# K934: on the worst day, too few of the requests that lost records were marked

**How it showed.** Under 88% were marked, in one run of three at a fifth of the peak. That run was not repeated, so these are the causes that smaller runs and scripted scenes show.

| Cause | Seen in | Change |
| --- | --- | --- |
| A held request was cleared once all hosts had reported 1.25 s past it. As a backlog drains, reports leap that far in one step, before any seat has told of the callee without a caller | A scripted scene | The time and the horizon must have moved by 1 s too |
| The seat that was lost was the only one to know of that callee | The same | A request from before the present view is not cleared |
| A request with more calls than its kind had ever shown passed as complete, rated one half. Retries in an incident make such counts | `measure production --scale 0.04 --seed 911`: 1 of 65 | It is held or marked, unless 8 like it have ended at that count |
| The lost record was of a call that is not in the request's own tree | The same run: 1 of 65 | None. That tree lacks nothing, and the benchmark counts it all the same |

**Tests.** `no_request_that_lost_a_call_is_cleared_while_workers_change_or_catch_up` and `a_request_with_more_calls_than_its_kind_has_shown_is_not_cleared_of_a_loss`.

**After.** Two small worst days (`production --probes --scale 0.02 --load 0.4 --seed 9923`, three nodes of one thread, the leader cut off) each marked 27 of 27. The first lacked the third change.
Both failed the benchmark's other checks on their shared cores, with 97.6% and 88.9% in time. No such run was made without the changes, so they do not show which cause mattered.

## It came back: a refused call leaves no callee

**Found by** an independent tester (a model), after 10 of 78 damaged requests had passed as complete on one worst day. In its scene a callee refuses every other call, and the agent declares 40 losses that each take one such record.
All 40 requests were complete at 0.99, and blamed for their own error.

**Cause.** A held request was cleared when no callee without a caller turned up. A refused call has none, so losses hid just when a callee was down.

**Fix.** Two signs now keep a request from being cleared. It failed, and none of its recorded calls did: that catches the very first refusal. Or a request of its kind had a call whose connection broke down, about then: that catches optional calls and retries.

Counting a refused call as one that would not show, in the habits, was the first idea. Those are sampled, and remember a hidden call for good, so one refusal would have marked a route's requests in every later loss.
Calls that were given up are left out. They are open for long, so other batches list them, and counting them would mark every request in a loss during a storm of timeouts.

**Cost.** More whole requests are marked during a loss while their route fails. That was not measured on a worst day, nor has that day's share been measured again.

**Test.** `a_request_that_may_have_lost_a_refused_call_is_not_cleared`.

**The fix's tester** (a model) lost every refused call of a brief outage, in requests that succeeded all the same, and five of eight were complete. So a request with fewer calls than its kind has ever stopped at is not cleared either:
`a_request_that_lacks_a_call_which_its_kind_always_makes_is_not_cleared`. What is left is a call that is optional, rare, refused, and the only one of its kind about then. No record tells of that.
