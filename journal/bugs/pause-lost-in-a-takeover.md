# An agent's pause beside a node's loss lets a callee pass as complete (open)

**Found by** an independent tester (a model).

**How it shows.** An agent is stopped or killed for 4 s, and one node of three is killed meanwhile. Of the callees of its host's calls through a NAT, 14 to 26% are complete as users' requests, where they should say `agent_silent`. `5935a2f` has it less often.

**Cause.** By the tester's reading, and not traced in a run. Only a linker that has had the batches on both sides of a pause tells of it, and a next owner's has not. The test confirms that much. The misses then make the address pass as partly unmonitored.

**Fix.** None was tried. The books keep the last dated batch's watermark in `FormerClocks`, from which a next owner could tell the pause. It must not take undated batches or a lost pack for [one](false-pause-after-takeover.md).

**Test.** `known_issue_an_agents_pause_is_told_though_its_host_moved_meanwhile`, expected to fail.
