# K631: a task that sent a buffer gave all its calls to its starter

**Found by** an independent tester (a model). It was a regression of [K521](K521-background-tasks.md).

**How it showed.** Each request put an item in a buffer, and the first started a task that waited 30 ms and then made a call for each item. Most sure causes were wrong.

**Cause.** `leftovers.rs` took jobs for their requests' own if they were short and overlapped or were equally long, or if no other request had come since the starter. A buffer's jobs give all three signs.

**Fix.** `buffers.rs` compares each job's length with its gap: the requests that were answered since the job before first called. If the lengths fill the gaps and do not exceed them, or clearly rise with them, the calls are doubtful.
A job's first call stays its starter's only if that request was the first of the gap.

| Sure causes that are wrong, one run each | Before | After |
| --- | --- | --- |
| FastAPI | 258 of 354 | 0 of 220 |
| Go | 454 of 654 | 0 of 229 |
| aiohttp | | 0 of 219 |
| A thread under Flask that drains a `SimpleQueue` | 16 of 16 | 0 of 0 |
| FastAPI, where only half of the requests use the buffer | | 0 of 90 |
| FastAPI, where every third request sends it | | 0 of 0 |
| Own jobs in FastAPI: half of the requests make two calls | | 0 of 727, with all sure |
| The same: four in ten make one to four | | 0 of 664, with all sure |

**Not built.** Only comparing the numbers of calls and requests. That would doubt the last two rows, and miss a buffer that only some requests use.

**Tests.** `a_task_that_sends_a_buffer_after_a_wait_keeps_only_its_starters_call` and the two after it.

**Cost.** A buffer's further calls have no sure cause, and many of its requests are not sure.

**Left.** The sign needs three jobs, and dozens if only some requests use the buffer. It is weak where requests fill the buffer long before they respond, or where few of them do.
