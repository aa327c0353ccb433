# An answer could lack an overdue trace and not say so, just as a worker caught up

**Found by** the pinned scenario 1200039, after other changes had shifted its timing.

**How it showed.** On a lossy network one worker heard nothing of one peer for 7.6 s. A status that was asked for in the last quarter of a second of that had a backlog of 203 ms, while five overdue traces were yet to be sealed.

**Cause.** Only that worker knew of the wait. It answered 200 ms after the others, since it waited for receipts on the same link, and by then it had caught up. The traces were on their way to their roots' workers,
which had answered already, and would not have known of them before sealing them.

**Fix.** A worker reports the greatest age that its horizon had in the last second, and no less a lag than it had when it was asked.

**Cost.** `backlog_ms` falls a second later after a catch-up, so answers say for that second more that they are partial.

**Tests.** `a_worker_that_has_caught_up_owns_up_to_its_wait_for_a_second_more`. On `39abf291` the pinned scenario fails without the fix, and passes with it in an otherwise identical run.
