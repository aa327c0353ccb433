# K521: with probes, a task's calls after its response passed for background work

**Found by** an independent tester (a model).

**How it showed.** All 1,717 calls from FastAPI's `BackgroundTasks` were sure traces with no `caused_by`. Without probes over 99% were linked rightly.

**Cause.** The agent dropped a task's work at the response, since it may go on to serve others. The flow then took the class for background work, and the search for late calls began only at a lag of 2 ms.

**Fix.** Python's tasks and executors, and goroutines, keep their work. `leftovers.rs` tells a request's own job from a poller or a shared worker that it started, and marks a call as doubtful where it cannot.
For threads and timers that no probe follows, late calls are sought from 50 µs on.

| Real services, one run each | Late calls right and sure |
| --- | --- |
| FastAPI's `BackgroundTasks`, before | 103 of 514 |
| The same, asynchronous; in a thread | 587 of 587; 624 of 624 |
| An executor under FastAPI; under Flask | 589 of 589; 550 of 550 |
| A goroutine that waits 10 s, at 290 requests a second | 5,871 of 5,871 |
| Go's `time.AfterFunc`; a new thread under Flask, both by timing | 189 of 204; 365 of 529 |

A poller beside each stayed sure background work. One that a request starts gives that its first call, and its next two are unsure.

**Tried in vain.**

- Trusting a work's first call of each class. A worker that is started on demand for eight kinds of job got 214 of 418 sure causes wrong. With only its very first call trusted, none of 206 observed ones was.
  Timing still gave 31 wrong and sure, so a doubtful call's cause has half its confidence.
- Keeping 14,000 tasks. A fifth of the goroutines that wait 10 s were forgotten. Now 56,000 are kept, for two to four minutes.

**Tests.** `a_task_keeps_the_calls_that_follow_its_response` and the three after it, and `a_late_call_that_probes_do_not_follow_is_linked_by_timing`.

**Cost.** By the tables' sizes, up to about 8 MiB in the agent for each busy Go process. Its time was not measured.

**A regression** of this fix is [K631](K631-buffers-of-late-calls.md).
