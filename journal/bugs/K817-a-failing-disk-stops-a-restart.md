# K817: a failing disk stops an agent's restart

**Found by** an independent tester (a model).

**How it shows.** While every sync of its spool failed, an agent shipped from memory. Restarted, it exited with 1 and the disk's error, and captured nothing: 2 of 2 runs.

**Cause.** A start syncs and reads each file of the spool, and gives up if that fails.

**Fix.** Passing over the error is not safe: a node must not hear of a frame that a power loss can take back. So such a start touches neither the spool nor the tally, and begins a stream in memory.
The next start at which the disk works ships the earlier streams, and counts what their crash lost. A file of a later release, or one that may not be read, still ends the agent.

**Tests.** `an_agent_that_restarts_on_a_failing_disk_ships_from_memory`, and the one after it. Their disk fails reads too.
