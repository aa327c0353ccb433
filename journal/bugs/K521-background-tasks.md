# K521: with probes, a task's calls after its response pass for background work

**Open. No fix has been tried.**

**Found by** an independent tester (a model).

**How it showed.** All 1,717 calls from FastAPI's `BackgroundTasks` were sure traces with no `caused_by`. Without probes over 99% were linked rightly. `1cf00ac1` is the same.

**Cause.** The agent's `work_of` drops a task's work at the response. The flow probably then takes the class for background work, since every other call names a request.

**Test.** `known_issue_a_late_call_that_probes_do_not_follow_is_linked_by_timing`, in which none is linked.
