# Commands waited for a silent node while the others could only read

**Found by** an independent tester (a model).

**How it showed.** With the first address paused and the store refusing writes, a search waited for the time limit.

**Cause.** Our own fix: `/ready` had begun to fail on a node that can store nothing, and a command turned only to a ready node.

**Fix.** A node is silent, unready or ready, and a command turns to any that is fitter than the one that it has asked.

**Cost and limits.** None.

**Test.** `a_silent_node_is_passed_over_for_one_that_only_reads`.
