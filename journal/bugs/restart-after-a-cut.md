# Nodes that stopped while they drained a cut's backlog sealed it in pieces

**Found by** an independent tester (a model), as two finds.

**How it showed.** All agents were cut off for 12 s. All nodes were killed 3.3 to 4 s after their return, for 3.5 s: in 6 of 10 rounds, 11 to 734 calls of about 750 requests were parted from their stored callees.
On crowded cores, an outage of 20 to 24 s that began 8 s after the return parted 1,639 to 8,011 calls of about 1,600 requests.
In the simulation, kills 1 to 4 s after the return left 93 to 275 traces in pieces, and an outage of 20 s that began after 4 s left 619.

**Cause.** After the restart some hosts' first batches are overdue and others' are not. The first kind gather, and do not hold the horizon, which leaps to the present. The second kind are linked at once.
Their spans are in time by the horizon that they meet, so their deadlines did not wait for the fronts, and the leap passed them.

**Fix.** Whether a span came late now goes by the clock and not by the horizon. Such a span's deadline waits for the fronts. A prompt span's never does, and the horizon waits for nothing new, so a pause of a seat still ends by itself.

**Tried.** The fix of [ten-second-cut](ten-second-cut.md) alone took the two tests from 275 and 619 traces in pieces to 156 and 13. With this one both have none.
Only thought through: letting overdue hosts hold the horizon, which their own pause waits on; and saving who is catching up, which a checkpoint from before the return cannot know.

**Cost.** After a stop of the nodes, a trace that waits for a dead agent also waits for any host that is catching up and is up to a minute behind it.

**Tests.** `a_restart_in_the_drain_after_a_cut_leaves_traces_whole` and `an_outage_soon_after_a_cut_leaves_traces_whole`.
On real processes the tester's scripts parted no call in four rounds of the restart, nor in one run of the outage on crowded cores.

**Left.** Two of eight simulated timings still had one trace in pieces: an outage of 20 s that began 2 s after the return, and a restart 4 s after a cut of 40 s. Their cause was not looked for, and no test has them.
