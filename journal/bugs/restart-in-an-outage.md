# An agent that restarted in an outage had its backlog sealed apart

**Found by** an independent tester (a model).

**How it showed.** All nodes were down for 20 s, and one agent was restarted meanwhile. Between 20 and 321 of about 480 calls to its host were parted from their stored callees, in 6 of 7 runs.

**Cause.** A shipment says how far its own stream has come, and that was taken for the host. The new stream's greeting and the old one's last shipment both had nothing left, so the horizon leapt past the backlog.
The old stream's farewell also told the assemblers that nothing more would come.

**Fix.** While another stream is unfinished, a greeting leaves the host where it was, and an ended stream takes it only to its last cut. A farewell is not passed on if later batches wait, or a new stream has greeted.

**Cost.** An agent that returns from a crash holds the horizon until its first batch, as any straggler may.

**Test.** `an_agent_that_restarted_in_an_outage_has_shipped_only_as_far_as_its_backlog_has_come`. It was written with the fix, and not run without it.

**Left.** The next tester restarted the agent twice, 12 s apart, and 98 to 236 calls were still parted; so were 74 to 124 after one restart of an agent of an earlier release. By reading, those batches have no anchor, so the linker keeps them
until one comes, and nothing holds the horizon for them meanwhile. No fix was tried. `known_issue_a_batch_that_waits_for_an_anchor_holds_the_horizon` is expected to fail.
