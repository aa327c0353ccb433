# K12: whole traces get reasons (partly fixed)

**Found by** an independent tester (a model), from the documented limits.

**How it showed.** `peer_unproven` with late agents or beside a host whose names are refused, and `agent_dropped`, `calls_missing`, `caller_missing`
and `parent_missing` where nothing is missing.

**Cause.** Most of these say that something may be missing, at a time when nothing can tell: see [the limits](../assembly-limits.md). These were plainly wrong:

| Reason | Cause | Fix |
| --- | --- | --- |
| `caller_missing` or `callee_missing`, though the other side is stored | That side was given up at its deadline, and forgotten 2 minutes later or when its sector moved | A seat knows from when it remembers each sector. An older span says `caller_apart` or `sealed_apart`, unless its peer is as far behind, and is no evidence of a lost call |
| `calls_missing` after two views in quick succession | A tree was committed between them. One seat had sent its sides again in the first view. Another skipped that view, and let its sides go before it repaired. The lone callees passed for a run of lost calls | A fragment that is committed while its view is unsettled withdraws the stubs that it sent again. No call counts as lost until the view is settled |
| `agent_silent` | [False pauses](false-pause-after-takeover.md), [hosts that died long ago](dead-hosts-mark-traces.md), and a restart under a clock that was set ahead | See those |

**Tried.** For the skipped view, the first guess was a host's progress overtaking the stubs of its last owner. A scene with a hand-over showed nothing, since no alarm rings while the horizon stands still.
Plain `sealed_apart` for a late request would have made the rollups count it as a user's, hence the new reason.

Seed 1,000,075 had been put down to a leaping clock. It was the checker: an agent died in second 14 with long requests open, and the callees of their early calls, which had waited for them,
truly said `agent_silent`. The checker looked at the agent only until 10 s after each callee's end. It now looks until 10 s after the end of the user's request, or until the trace was shown.

**Cost.** One more reason. A call that really was lost, and whose callee is that late, is no longer called missing.

**Test.** `moves.rs` in `assemble`. The checker holds `agent_silent`, `agent_late`, `agent_dropped` and `peer_unproven` against what agents sent. It holds `caller_missing` against the stored calls. The causes that it found are [a flush](flush-passes-open-calls.md),
[a shared address](contested-address.md), [a clock's step](clock-step-reads-as-a-pause.md) and [a host that had stopped](long-request-forgets-its-callee.md). The rest are expected to
fail, and are listed with the limits.
