# K503, K502: an observed call whose request is unknown passed for background work

**Found by** an independent tester (a model).

**How it showed.** With probes, calls from a 10 s timer at 350 requests a second were sure background work with no `caused_by` (K503). So were such calls after a drain (K502).

**Cause.** `flow/names.rs` keeps a few thousand spans, and a new owner has none from before it. An unknown name may be an answered request, a lost one, or the first call of a job. The matcher took it for the last.

**Fix.** The agent knows which, and says so in `observed_as`. A call that names an answered request gets that cause with no look-up. One that names an open request which the matcher lacks says `parent_not_found`, unless timing links it.

| Node, 10 s timer, about 220 requests a second | Right and sure | Right, under 0.9 |
| --- | --- | --- |
| With the fact | 2,680 | 1,707 |
| And no late call counted as a reaction by the audit | 4,298 | 0 |

**Not built.** A longer memory does not survive a move. Calling no observed call background work would doubt jobs, whose calls name their first.

**Tests.** `an_observed_call_whose_request_is_forgotten_is_no_background_work`, `a_call_goes_to_the_answered_request_that_it_names_though_the_matcher_never_saw_that` and `a_job_whose_calls_name_its_first_is_background_work_unless_its_agent_doubts_that`.

**Cost.** One more field, which `1cf00ac1` passes over. Under an earlier agent, a job's call that names a forgotten one says `parent_not_found`.
