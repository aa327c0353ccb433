# K622: answers lacked overdue traces and did not say so

**Found by** five of about 440 new seeds, with `--exact`.

| Seeds | Cause | Fix | Test |
| --- | --- | --- | --- |
| 700100, 2100028, 2100082 | A capture that is 30 s behind cuts its batches 30 s after their spans. The overdue period began at most 7.2 s before the cut, and left out unlinked batches | It goes by the host's real lateness, and by all batches | `a_capture_that_is_far_behind_is_overdue_from_its_spans_time_and_not_from_their_cut` |
| 2100048, 50700040 | After a change of view, lone spans get some seconds more. The horizon had caught up, so the backlog showed as 0.1 s while traces were 11 to 27 s old | The assembler tells of the oldest such span, and `backlog_ms` reaches back to it | `a_worker_tells_of_a_span_that_still_waits_when_its_trace_is_due` |

**Rejected.** Counting every old unsealed span after a change of view: the calls of long requests that are still open are not overdue.

**Cost.** Answers say that they are partial for a few seconds longer after a restart. `lag_ms` and the alerts are as before.
