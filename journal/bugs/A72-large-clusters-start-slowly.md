# A72: large clusters that are short of CPU start slowly (open)

**Found by** a model that measured [clusters of up to 100 nodes](../many-nodes.md#not-solved).

**How it shows.** With three or four runnable threads for each core, 50 and 100 nodes did not come to work within a minute.

**Cause.** Each node shakes hands with every other, and the leader's work grows with the cluster too. A fix is speed work, and none was tried.

**Test.** `known_issue_no_nodes_work_at_the_start_grows_with_the_cluster`. The simulation has no TLS, and its consensus takes no processor time. So the test shows the growth of the busiest node's calls, and not the missed minute.
The median node's calls do not double from 5 nodes to 20.
