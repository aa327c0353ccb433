# Changes of view parted a call's sides, or denied one

**Found by** the fault simulation, seed 1,100,258 and about 25 others of 400 that strike nodes, and by `workers_come_and_go_and_each_trace_is_still_sealed_once_and_whole`.

**How it showed.** With both sides stored, one said `caller_missing` or `callee_missing`.

**Cause and fix.**

| Cause | Fix |
| --- | --- |
| A stub was sent again in each of two views. The first copy met the other side, and the second nobody | Nothing is joined until every seat has been heard in the view, so the copies merge |
| A side was joined to a lost seat's just before the view. It is sent again a round trip later, when the relinked side had been given up | For a second after a view, a span from before it is not given up if its peer may be monitored |
| A seat took a side for forgotten only if its sector had moved, and went by a horizon that may have fallen back. A side that is linked again may have used up its partner's stub in any sector | Any view counts, by the time at which it began |
| A peer that had died before the deadline passed for one that is as far behind | That now decides only whether the span is evidence of a lost call, and not its reason |

**Tried.** Renaming the reason at the home of a request that had met its call. It left the tree split.

**Cost.** Joins pause until a new view is heard from all seats. A call that really was lost says `caller_apart` or `sealed_apart` if a view began after its deadline.

**Test.** The scene above lost up to 5 of 821 joins in 3 of its 60 seeds, and now must lose none. `a_late_callee_does_not_deny_the_calls_of_an_agent_that_has_died_since` was seen to fail first.
