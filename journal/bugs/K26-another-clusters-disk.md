# K26: a node served the cluster of its disk

**Found by** an independent tester (a model).

**How it showed.** On the folder of a one-node trial it was ready, and took 457 to 580 of 1,500 spans.

**Cause.** A founder of another cluster was heeded only during a founding by several nodes.

**Fix.** Without a leader, a node waits if a founder answers for another cluster and none for its own.

**Test.** `a_node_on_the_disk_of_another_cluster_waits`.

**While no founder answers,** it at first still served, since requiring an answer would stop clusters whose founders have all been removed. But a node that is not among its own founders can only have joined
others, so a disk that has never had a second voter cannot be its own. It now waits for the founders then (`a_node_on_the_disk_of_another_cluster_waits_while_no_founder_answers`), and one that has outlived them does not
(`a_node_that_has_outlived_its_founder_restarts_alone`).

**Cost and limits.** A one-node cluster whose `peer_address` is changed must have `founders` changed with it. The disk of another cluster that has shrunk to one node, or had the override, is still served if no founder answers.

**A second way.** An independent tester (a model) put a founder on a trial's folder that had had the override, and 835 of 1,500 spans went astray. The node counted itself as a founder that answers for its own
cluster. It no longer does: `so_does_a_founder_on_a_disk_that_has_had_the_override`. What is left is `known_issue_a_node_on_the_disk_of_another_cluster_that_has_shrunk_waits_while_no_founder_answers`.
