# K667: answers blamed linking for late agents

**Found by** an independent tester (a model). It was a regression of K622.

**How it showed.** With two agents 9 s late, or 5 s late beside a dead one, 65 to 85% of answers said that linking was 10 to 14 s behind, while `lag_ms` was under 2 s. 3 of 3 runs.

**Cause.** Since K622, overdue lone spans enter `backlog_ms`. `unexplained_lag_ms` excused only agents that were over 10 s late.

**Fix.** Any late agent explains a backlog of up to 10 s more than its own lag. The warning of late agents then reaches back as far as that backlog, so no period loses its warning.

**Rejected.** Only dropping the limit. Up to 10 s of overdue traces would have had no warning.

**Cost.** A backlog that is put down to a late agent withholds the all-clear from 15 s on, as that agent's own lag does, and no longer from 10 s. The cluster's own lag still does from 10 s.

**Tests.** `an_agent_that_is_seconds_late_explains_its_overdue_traces`, `a_backlog_that_waits_for_a_late_agent_is_put_down_to_it_as_far_back_as_it_reaches`.
