# K732: for 15 s after an agent's clean stop, searches warned of nothing

- **Found by:** an independent tester (a model).
- **How it showed:** Searches of the time after a SIGTERM found nothing, with an empty `partial_because`, though requests were overdue for the last 5 s of that.
- **Cause:** Warnings shared the all-clear's limit, which passes over a recent stop as it does a late agent. But a late agent has a warning of its own, and a stopped one had none.
- **Fix:** A stop is in `partial_because` after 3 s. With a status that is 4 s old, that is still before any trace is overdue. The all-clear keeps its 15 s.
- **Test:** `an_agent_that_has_just_stopped_makes_answers_partial_as_a_late_one_does`.
