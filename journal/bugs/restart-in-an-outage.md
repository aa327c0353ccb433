# An agent that restarted in an outage had its backlog sealed apart

**Found by** an independent tester (a model).

**How it showed.** All nodes were down for 20 s, and one agent was restarted meanwhile. Between 20 and 321 of about 480 calls to its host were parted from their stored callees, in 6 of 7 runs.

**Cause.** A shipment says how far its own stream has come, and that was taken for the host. The new stream's greeting and the old one's last shipment both had nothing left, so the horizon leapt past the backlog.
The old stream's farewell also told the assemblers that nothing more would come.

**Fix.** While another stream is unfinished, a greeting leaves the host where it was, and an ended stream takes it only to its last cut. A farewell is not passed on if later batches wait, or a new stream has greeted.

**Cost.** An agent that returns from a crash holds the horizon until its first batch, as any straggler may.

**Test.** `an_agent_that_restarted_in_an_outage_has_shipped_only_as_far_as_its_backlog_has_come`. It was written with the fix, and not run without it.

## Two restarts

The next tester restarted the agent twice, 12 s apart, and 98 to 236 calls were still parted; so were 74 to 124 after one restart of an agent of an earlier release.

**Cause.** Those batches have no anchor, so the linker keeps them until one comes. The books counted them as linked, and the horizon passed them.

**Fix.** They hold a horizon that is catching up, at most 10 s behind their host's next batch. With the deadline that covers 17 s of them. A prompt horizon is not held, or an agent that died just then would make all traces late.

**Tried.** Only thought through. A longer hold would stall, since ingest takes no batch that is over 12 s past the horizon, and the anchor would never come. Linking them sooner would [misdate them](unanchored-backlog-passes-as-prompt.md) if the clock was set.

**Cost.** If the agent dies in the middle of them, catching up pauses for 7 s. At first it [stopped for good](dead-agent-stops-a-drain.md).

**Tests.** `an_agent_that_restarts_twice_in_an_outage_has_its_backlog_joined` had 64 traces with `agent_late` before the fix, and has none. `batches_that_wait_for_an_anchor_hold_a_horizon_that_is_catching_up` was written with it.

**Left.** Of a longer run of such batches, all but the last 17 s are still sealed apart: `known_issue_half_a_minute_of_batches_that_wait_for_an_anchor_hold_the_horizon`. They can be too if only the agents were cut off, since that horizon is prompt:
`known_issue_an_agent_that_restarts_twice_while_agents_are_cut_off_has_its_backlog_joined` has 89 traces with `agent_late` on a link of twice the agent's need. An unlimited link gives none, and so does an outage of the nodes on either link.
