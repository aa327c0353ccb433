# Untrue reasons after faults of nodes (partly fixed)

**Found by** the fault simulation: 7 of 180 seeds from 300000 had one, and 2 of 106 from 1500000.

| Seeds | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| 300066, 300082, 300146, 300148 | A very late span said `agent_silent` of a host that had reported past it, and died 10 s later | Progress counts only in its own view, and a dead host's next owner has none to tell | The checkpoints already say how far a silent host had come. If that is past the call, the reason is `sealed_apart` or `caller_apart` |
| 300073, 300145, 1500094 | A callee whose caller had given up said `caller_missing` of that stored call | Its seat was lost, and it was linked again. The call is kept for that case until 7.2 s past the horizon, but a new seat's horizon is unknown or far behind, so it went at once | It is also kept until 7.2 s past the two fragments' ends |
| 300022 | `peer_unproven` for an agent that died as all nodes restarted | [A known limit](../assembly-limits.md) | None |
| 1500032 | The first row's case, with `agent_late` | A linker that has had no batch tells a progress of zero, which passes for a sign of life | None. Telling nothing would turn `agent_late` into `agent_silent` for a host whose batches wait for an anchor |

**Cost.** None measured. Only reasons change, and such a callee is now complete with its `caused_by`.

**Tests.** `a_host_that_died_after_a_call_is_not_blamed_by_a_worker_that_never_heard_it` and `a_callee_that_is_linked_again_still_names_the_call_that_gave_it_up` failed before the fixes.
`known_issue_no_reason_names_an_agent_that_was_prompt_and_died_later` runs seed 300022. Seed 1500032 no longer shows its case.
