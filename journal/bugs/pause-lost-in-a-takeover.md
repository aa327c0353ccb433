# An agent's pause beside a node's loss let a callee pass as complete

**Found by** an independent tester (a model).

**How it showed.** An agent is stopped or killed for 4 s, and one node of three is killed meanwhile. Of the callees of its host's calls through a NAT, 14 to 26% are complete as users' requests, where they should say `agent_silent`. `5935a2f` has it less often.

**Cause.** By the tester's reading, and not traced in a run. Only a linker that has had the batches on both sides of a pause tells of it, and a next owner's has not. The test confirms that much. The misses then make the address pass as partly unmonitored.

**Fix.** The books already keep the last dated batch's watermark and anchor, in `FormerClocks`. A new linker is given them, unless it meets that batch again, and judges its first batch by them.
They serve only to find a pause. Setting the linker's progress to them was thought through and dropped: it would report as linked the survivors that it keeps back for an anchor.

**Cost.** No format changes. Empty undated batches that the last owner had dropped count as part of the pause, which they follow anyway.

**Test.** `an_agents_pause_is_told_though_its_host_moved_meanwhile`, which was expected to fail before. It also checks that no [false pause](false-pause-after-takeover.md) is told.

## A pause that had been told

The next tester (a model) found that a restarted node forgot a pause from before its checkpoint. Beside a callee's agent that was 5 s late, that lost it in 6 of 18 runs, and in two a third of the callees were complete.

**Fix.** The books keep the latest pause, in the appendix that earlier releases pass over, and a next owner tells it again, as it does a loss. The same test covers it.

**Left.** Of two pauses just before a restart, only the later is kept.
