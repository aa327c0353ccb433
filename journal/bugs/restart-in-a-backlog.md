# Nodes that restarted while they drained a backlog sealed it in parts

**Found by** an independent tester (a model), who also guessed the cause.

**How it showed.** Three nodes were down for 35 s, and were killed again 2 s into the drain. Up to 320 of 718 requests were in parts, and sound agents were called late. One node's restart could do it too.

**Cause.** A next owner reads the feed from its checkpoint, and judged each batch by today's horizon. In a drain that is over 10 s past the checkpoint's, so batches that had come in time passed as overdue.
Their hosts were held back and no longer held the horizon, which then leapt over the other hosts' deadlines.

**Fix.** A checkpoint records its horizon, in the appendix that earlier releases pass over. The feed from there to the takeover goes by that.

**Tried.** Only thought through. Taking no such batch for overdue would link a real backlog of minutes unpaced. Letting all late spans wait for the fronts would lose a race with the pulses that carry those.

**Cost.** A few bytes for each host in a checkpoint.

**Test.** `nodes_that_restart_while_they_drain_a_backlog_keep_its_traces_whole` had 24 traces with `agent_late` and 343 with `peer_unproven` before the fix. Of eight moments for the second kill, five gave such reasons before and none after.

**Left.** A host that its owner first heard after the checkpoint still goes by today's horizon.
