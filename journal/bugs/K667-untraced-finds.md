# K667, K669, K673: finds with no fix yet

**Found by** independent testers (models), but for K673, which showed beside the fix of K671. K667 has the test `known_issue_an_agent_that_is_seconds_late_explains_its_overdue_traces`.

| Id | How it showed | Cause |
| --- | --- | --- |
| K667 | With two agents 9 s late, or 5 s late beside a dead one, 65 to 85% of answers said that linking was 10 to 14 s behind, while `lag_ms` was under 2 s. 3 of 3 runs | Since K622, overdue lone spans enter `backlog_ms`. `unexplained_lag_ms` excuses only agents that are over 10 s late |
| K669 | On starved cores `sim --to` seemed to end early, with about 8,000 and 10,000 spans in flight. Seen twice, and not in eight more tries | Unknown. Its log was not kept |
| K673 | On starved cores, 19 callees of a load's first second said `caller_missing` of stored calls. 1 of 2 runs, with no fault | Unknown |
