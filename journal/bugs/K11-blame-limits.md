# K11: four incidents that blame gets wrong

- **Found by:** the shop's scoreboard, and a model's field cases.

| Incident | Cause | Now |
| --- | --- | --- |
| A failed batch's members name their own request | One call has one parent | Mended earlier: 99.1% of 336 failures are placed in the callee, and the headline names it |
| Two troubles that begin together are taken for one | A callee's failed calls were held against the caller's own errors, though each was already another request's first failure. Any missing call passed for a breaker's | The errors stay with the caller if its failed and rejected calls are all needed for other failures. Missing calls count only if a method of the callee fails 30% of those that are made; below that the caller is named, with a hedge |
| Packet loss into Express names Redis | Answers that are sent again are late at the callee's tap too. It took two slower siblings to suspect the caller | Stalls as long as a retransmission (160 to 450 ms) are a third sign, and two name the caller, with a hedge. That sign alone hedges on the callee, which was sure |
| A machine that is short of CPU gets its busiest process named | Only unrelated services counted as company, and an entry has none | It hedges if three quarters of all other services take half as long again in themselves, or if others together add 70% as much time |

- **Tried:** hedging whenever nearly all others are slower also hedged a caller whose stalls slow its three callees, so among fewer than five they must have an eighth of its factor.
  Asking that of any number missed a tester's starved Express, which was 200 times slower beside seven services that were 1.5 to 12 times slower. [The earlier trials](../blame.md) have the rest.
- **Why the rest stays:** a service that fails before it calls a callee that fails often leaves a circuit breaker's records, and that must lead to the callee (K87).
  Records hold no CPU time, so a process that starves alone looks like one that burns CPU.
- **Cost:** a breaker that opens under 30% of errors gets its caller named, with the callee as rival. A callee whose own stalls last 160 to 450 ms is hedged.
- **Test:** in `crates/3-serve/api/tests/api/culprits.rs`, from `two_troubles_that_begin_together_are_two` to `a_service_that_adds_only_half_the_time_is_not_named_surely`. Two of them are known issues.
