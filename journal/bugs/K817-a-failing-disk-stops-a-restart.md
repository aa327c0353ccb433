# K817: a failing disk stops an agent's restart (open)

**Found by** an independent tester (a model).

**How it shows.** While every sync of its spool failed, an agent shipped from memory. Restarted, it exited with 1 and the disk's error, and captured nothing: 2 of 2 runs.

**Cause.** A start syncs and reads each file of the spool, and gives up if that fails.

**Not tried**, for lack of time. Passing over the error is not safe: a node must not hear of a frame that a power loss can take back. A fix must begin a new stream in memory, and leave the earlier ones and their counts until the disk works.

**Test.** `known_issue_an_agent_that_restarts_on_a_failing_disk_ships_from_memory`. Its disk fails reads too.
