# K607: a restart of all nodes during a cut of all agents parted requests

**Found by** an independent tester (a model), who also guessed where.

**How it showed.** With a restart 10 s into a cut of 25 s, about 70 traces were marked pieces. [The cut alone](K242-cut-of-all-agents.md) parts none.

**Cause.** A new owner charged each agent with all its silence so far, and gave it up at its first look. The fleet counts as cut off only while its owners wait for it.

**Fix.** While no agent ships, a new owner begins afresh with those whose deadlines have not passed. The minute still counts from when each was last heard.
The long requests that it links again then showed as the cluster's own `lag_ms`, which is now zero in a cut for the books too.

**Tests.** `a_restart_of_all_nodes_amid_such_a_cut_parts_no_request` and `nor_does_a_restart_of_one_node_after_another`.
