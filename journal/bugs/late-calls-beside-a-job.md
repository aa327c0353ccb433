# Late calls are not linked beside a job of the same class

- **Found by:** an independent tester (a model). The fix for [a job behind a lock](job-behind-a-lock.md) caused it.
- **How it showed:** 49 to 77% of true late calls were linked, where 74 to 84% had been. Generated again, a method that is never idle lost all of them.
- **Cause:** The assumed share of waiters grew with the class's share of background work, and only idle time could lower it. Where there was idle time, the job's own chance surplus passed for evidence.
- **Fix:** a job that waits cannot call while the lock or pool is full. So its share counts only as far as it avoids the load at which the class follows responses. The surplus is weighed against its noise.
- **Tried:** late calls linked from second 100 of 300, as the mean of four seeds. The last column is with no check for waiters at all.

| requests a second, and their length | with a late call | the job's calls a second | before | after | no check |
| --- | --- | --- | --- | --- | --- |
| 20; 500 ms | 5% | 1 | 0% | 97% | 98% |
| 20; 500 ms | 20% | 3 | 0% | 99% | not measured |
| 20; 100 ms | 5% | 3 | 76% | 92% | 97% |
| 4; 88 ms | 5% | 1 | 75% | **78%** | 92% |
| 4; 88 ms | 5% | 3 | 54% | **63%** | 88% |

  Four new seeds gave 98%, 99%, 87%, 74% and 57%. In 18 cases of a job behind a lock or a pool of one or four threads, the share adopted moved by at most 0.4 points.
- **Cost:** up to 5% of such a job's calls fall just after a response by chance and are now adopted, under 2% surely.
- **Left:** the last two rows. A dozen late calls among hundreds of the job's cannot show that none is missing from the busy time.
- **Tests:** in `crates/2-trace/link/tests/link/late.rs`, `late_calls_of_a_method_that_is_never_idle_are_linked_beside_a_busy_job`, seen to fail without the fix, and `known_issue_rare_late_calls_...`.
