# A drain waited for a dead node without saying so

**Found by** an independent tester (a model), as a lead from reading.

**How it showed.** With one of four nodes down, `drain` and `remove` of another printed "Draining" and nothing more, for ever.

**Cause.** Three copies are wanted, and only two nodes can take them. Waiting is right, since going on would leave two copies unasked, but the answer had no room for a reason.

**Fix.** The answer names the obstacle, and the command prints it: the nodes that are down, or that no node is left.

The first form said nothing once any blob was in an S3 store, though older ones on the disks still needed takers; another tester showed that. It now goes by whether this node's own copies are placed.

**Cost.** None.

**Test.** `a_drain_that_waits_for_a_dead_node_names_it`.
