# K11: four incidents that blame gets wrong

- **Found by:** the shop's scoreboard, and a model's field cases.

| Incident | Now |
| --- | --- |
| A failed batch's members name their own request | Mended earlier: 99.1% of 336 failures are placed in the callee, and the headline names it |
| Two troubles that begin together are taken for one | Mended where the service fails after its calls. Open where it fails before them |
| Packet loss into Express names Redis | Open. It hedges, and names the other as the rival |
| A machine that is short of CPU gets its busiest process named | Open. It hedges only if unrelated services slow down too |

- **Cause of the second:** a callee's failed calls were held against the caller's own errors, though each was already the first
  failure of another request.
- **Fix:** the errors stay with the caller if all its failed, rejected and missing calls, less its other failures, are under a quarter as many, and calls are not shared.
- **Why the rest stays:** a service that fails before it calls leaves a circuit breaker's records, and that must lead to the callee (K87).
  Records hold no retransmissions and no CPU time. [The trials](../blame.md) have what was tried for those two.
- **Cost:** none measured.
- **Test:** `two_troubles_that_begin_together_are_two` and `known_issue_errors_before_the_call_to_a_failing_callee_are_the_services_own` in
  `crates/3-serve/api/tests/api/culprits.rs`.
  The same file has `known_issue_packet_loss_at_a_caller_names_the_caller` and `known_issue_a_machine_that_is_short_of_cpu_gets_nobody_named_surely`.
