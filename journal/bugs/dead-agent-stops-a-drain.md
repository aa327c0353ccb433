# An agent that died while it shipped undated batches stopped the cluster

**Found by** an independent tester (a model), who also found the cause. It came with `cfdb05c`, and was never released.

**How it showed.** An agent restarted twice in an outage, and was killed over 10 s into that backlog. Nothing more was stored from any host, while `/ready` said 200: 6 runs of 6 on one node, and 1 of 8 on three.

**Cause.** A circular wait. [The hold for undated batches](restart-in-an-outage.md#two-restarts) ended once the other hosts had shipped 6.5 s past the dead one, but the hold let ingest take only 2 s.

**Fix.** The hold ends after 7 s of the node's own time with no batch from that host. Nothing in the cluster can keep that time from passing.

**Tried.** Only thought through. Going by the agent's last word, as the tester proposed, would leave a live agent that ships nothing able to hold it. Flushing the batches at that moment would misdate them if the agent is only slow.

**Cost.** If something else keeps such an agent from shipping for 7 s, its undated batches are sealed apart and marked, as before the hold.

**Test.** `an_agent_that_dies_before_its_anchor_holds_the_horizon_only_for_seconds`. It calls the new method, so it could not be run without the fix; the tester's script was.
