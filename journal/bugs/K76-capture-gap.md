# K76: all-clear over time in which an agent captured nothing

- **Found by:** an independent tester (a model).
- **How it showed:** An agent was down for 20 s in which 386 requests failed. The overview was green with no banner,
  though the status listed the gap.
- **Cause:** The API kept only the agents that are late or silent now.
- **Fix:** Gaps and stopped agents that overlap the period are in `coverage`, and from 2 s they withhold the all-clear.
- **Test:** `time_that_was_not_seen_gets_no_all_clear` and `old_gaps_retired_hosts_and_slight_lateness_are_calm` in
  `crates/3-serve/api/tests/api/all_clear.rs`.
- **Cost:** Nothing tells a retired host from a stopped agent, so retiring one gives `unknown` for periods that touch
  the next 10 minutes.
