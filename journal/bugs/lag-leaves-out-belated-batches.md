# The lag leaves out traces that wait for a new deadline

- **Found by:** an independent tester (a model).
- **How it showed:** Once, on five nodes, after a pause of the store, a closed port and a node's kill. An overview said
  `calm` with an empty `partial_because`, while 625 of its period's 1,571 traces were unsealed and over 15 s old.
  Searches and a map lacked such traces too. The nodes' logs were not at hand.
- **Cause:** Answers take a trace to be final 10 s past the lag. But a span that reaches the assembler past its deadline
  of 7.2 s gets a new one, and waits for it while the horizon is up to date. The lag counted such a span only if its
  batch was overdue, which takes 10 s behind the horizon. In the simulation, a cut of all agents for 12 s left 38 traces
  unsealed and unannounced at once.
- **Fix:** An unsealed batch counts as lag if it came over 6.5 s behind the horizon. The pacing of backlogs is unchanged.
- **Test:** `batches_that_missed_their_deadlines_count_as_lag_though_they_are_not_overdue` in
  `crates/rigs/faults/tests/simulated/lag.rs`.
- **Cost:** After an agent was 6.5 to 10 s late, answers say that linking is behind until those batches are sealed. A long
  request in one of them prolongs that, and can withhold the all-clear for some seconds.

## Still open

The tester's run was not repeated, and this fix may not be enough for it. Its traces were sealed 12 s after a node's kill.
By the code, spans that are linked again after a kill can get new deadlines too, though their batches came in time, and
the catalog's horizon never goes back for them. Eight simulated kills, during or after outages, cuts and stalled disks,
did not tell this apart from the cause above, so it has no test.

Counting every old unsealed batch would cover it, but a healthy cluster has those whenever a request is long. The exact
measure is the oldest span that waits for a new deadline, which only the assembler knows.

Before the fix, single traces that had ended before a simulated cut were also unsealed for up to 20 s with no lag. Their
cause is unknown, and the test leaves them out.
