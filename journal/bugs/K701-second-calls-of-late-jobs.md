# K701: a late job's second call is surely another's, or sure background work (open)

**Found by** an independent tester (a model).

**How it showed.** Four goroutines worked off jobs of two calls after the responses. 3 to 10% of sure links were wrong, and 67 to 526 calls were sure background work. `1cf00ac1` linked none of them, and had 711 as sure background work.

**Cause.** In `late_calls/sequels.rs`, a second call takes the cause and the whole confidence of the last return within 1 ms, also when another job's has come just before. If it finds none, as when the reply was read late, it stays sure background work.

**Tried.** In both attempts the returns that were read within that time share the confidence, by the inverse of their distance. And once a fifth of a class's lone calls go on from late calls, the rest are unproven.

| Second calls in three recordings | Sure and wrong | Sure background work | Sure and right |
| --- | --- | --- | --- |
| As it is | 32, 46, 0 | 462, 357, 32 | 96, 262, 103 |
| With the 1 ms counted from when a reply was read | 36, 18, 2 | 0, 0, 0 | 279, 375, 150 |
| With the same links as now | 17, 6, 0 | 396, 148, 0 | 91, 235, 102 |

In the first, a job that has queued passes for the sequel of the one before, and the first calls that were surely wrong rose from 12 and 15 to 44 and 25. It needs a test for a job that begins again.
The second only lowers confidences, and takes the test below from 478 of 4,768 wrong to 25 of 3,352. It is not in the product, since it has not been through the fault simulation or `.ci/checks/accuracy`.

**Test.** `known_issue_a_late_jobs_second_call_is_not_surely_anothers`.
