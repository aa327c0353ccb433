# K262: a callee's harmless errors took the blame for its caller's fault

**Found by** an independent tester (a model).

**How it showed.** `stock` failed 8% of calls in 2 ms, and was surely named for the 600 ms that `orders` spent on every request. An optional callee
had been down for 45 s, and was surely named for a later bug in its caller.

**Cause.** Failing calls explained all of a slowdown once they were 5%. They explained failures unless over 80% were got past, and the bug itself
pushed that share down. Calls that the bug left out passed for an open breaker.

**Fix.**

- They explain the time that they and their retries took. Where a pause may precede a retry, they explain that of as many slowed requests as met them.
- Calls that were failing as often while their caller was well explain no failures that many requests still escape, and others only with a hedge.
- No breaker is assumed over a callee that requests do without.

**Tests.** `errors_that_a_retry_gets_past_do_not_explain_requests_that_never_met_them`, `an_outage_that_requests_survive_does_not_explain_a_later_bug`.

**Not taken.** Only the calls' own time. A pause before a retry is the caller's own time, so the caller would be named for every back-off.

**Left.** A cache that hides an outage until it runs out leaves the records of a later bug that fails every request. The callee is named, with a hedge.

## Calls that are missing

Drawn scenes then showed more wrong culprits. In most a service failed or hung before it called, and something slight passed for a sign that the callee had broken.

| Seed | The false sign | Now |
| --- | --- | --- |
| 2722 | Three of the callee's steady errors, taken to have opened a breaker | No breaker is open while calls go well step after step. Last errors that may be chance give only a hedge |
| 1716 | Another caller had stopped calling too, for a fault of its own | It must have stopped at the same time, and not fail at another callee |
| 3630 | Refusals that every request got past | They are no sign |
| 3543 | Old, harmless errors. Requests that hang have added no time yet, so the errors' time seemed to be all of it | They explain none |
| 5260, 5520 | Another caller stopped 10 s earlier, or 35 s later | Both must have lost like shares in their last step |
| 5594, 5953 | Harmless refusals that were too few to be called harmless | However few will do |
| 5744 | Retries, taken for a flood | They lead to the callee that fails them |
| 5239 | As many retries as slow requests, though those were others | A hedge if over 30% of the slowest traces have no failed call |
| 2664 | Stalls that requests had borne for 35 s | A hedge, and no sign if the requests do not fail fast |

**Tests.** Those seeds but the last, in `tests/api/drawn/mod.rs`.
