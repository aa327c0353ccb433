# K26: a node served the cluster of its disk

**Found by** an independent tester (a model).

**How it showed.** On the folder of a one-node trial it was ready, and took 457 to 580 of 1,500 spans.

**Cause.** A founder of another cluster was heeded only during a founding by several nodes.

**Fix.** Without a leader, a node waits if a founder answers for another cluster and none for its own.

**Test.** `a_node_on_the_disk_of_another_cluster_waits`.

**If no founder answers.** Requiring an answer would stop clusters whose founders have all been removed. So `init` draws an `origin`, which becomes half of the cluster's number. A node that is no founder, on the disk of a one-node cluster of
another origin, waits (`its_origin_tells_a_trials_disk_from_a_moved_nodes_while_no_founder_answers`). The rule is kept that narrow so that data still opens under the files of a second `init`, as after the loss of the first one's folder.
The other half stays random, since agents and exports must still notice a cluster that was founded anew. Files of earlier releases, and those written by hand, have no origin, and such a node still serves.

**Tried first for that.** `2da912f` made a node wait for its founders if it is not among them and its disk has never had a second voter. An independent tester (a model) then moved a one-node cluster to a new name as the manual says, and it never
served: its files and disk are just the same. That is the ordinary case, so the rule was undone.

**A second way.** An independent tester (a model) put a founder on a trial's folder that had had the override, and 835 of 1,500 spans went astray. The node counted itself as a founder that answers for its own
cluster. It no longer does: `so_does_a_founder_on_a_disk_that_has_had_the_override`. What is left is `known_issue_a_node_on_another_clusters_disk_waits_while_no_founder_answers`.
