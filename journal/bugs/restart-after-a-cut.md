# Nodes that stopped while they drained a cut's backlog sealed it in pieces

**Found by** an independent tester (a model), as two finds.

**How it showed.** All agents were cut off for 12 s. All nodes were killed 3.3 to 4 s after their return, for 3.5 s: in 6 of 10 rounds, 11 to 734 calls of about 750 requests were parted from their stored callees.
On crowded cores, an outage of 20 to 24 s that began 8 s after the return parted 1,639 to 8,011 calls of about 1,600 requests.
In the simulation, kills 1 to 4 s after the return left 93 to 275 traces in pieces, and an outage of 20 s that began after 4 s left 619.

**Cause.** After the restart some hosts' first batches are overdue and others' are not. The first kind gather, and do not hold the horizon, which leaps to the present. The second kind are linked at once.
Their spans are in time by the horizon that they meet, so their deadlines did not wait for the fronts, and the leap passed them.

**Tests.** `known_issue_a_restart_in_the_drain_after_a_cut_leaves_traces_whole` and `known_issue_an_outage_soon_after_a_cut_leaves_traces_whole`.
