# K524: one dropped call took the blame for an impatient caller's timeouts

**Found by** an independent tester (a model).

**How it showed.** A caller gave up after 50 ms on a callee that always took 100. One of 431 calls was stored as dropped, and the callee was surely named for all failures.

**Cause.** An impatient caller's timeouts were left out in choosing how the callee fails, but not in counting how many calls that explains.

**Fix.** They are left out of both. On busy cores the same timeout also cut attempts to connect short, which passed for a dead callee. Such short ones no longer do.

**Test.** `a_few_failed_calls_do_not_explain_those_that_an_impatient_caller_gave_up`.
