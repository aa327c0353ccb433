# K526: a callee that hung had an `own_error`

**Found by** an independent tester (a model). A Node callee never answered, and 108 of 118 failed traces said `own_error`. The overview called the fault `errors`.

**Cause.** Node closes as soon as its caller does, so both sides end together and join. The walk went on into the callee's span, found no failed call there, and took its end for an error.

**Fix.** If the walk ends at a request that its caller gave up, the first failure is that call's `timeout`, as it is when the two sides do not join.

**Test.** `a_callee_that_hangs_and_closes_with_its_caller_is_a_timeout`.
