# K40: a leader that nobody could call kept the lead

**Found by** an independent tester (a model).

**How it showed.** With its port closed, or with another node's credentials, the sound nodes went down.

**Cause.** The leader asked only whom it reached. New credentials were not held against the node's name.

**Fix.** Voters say if they miss the leader, and it hands over when most do for 1.5 s. A node keeps its credentials if new ones do not name its peer address.

**Test.** `a_leader_that_nobody_can_call_hands_over`, `the_others_serve_while_only_the_leaders_port_is_closed`, `another_nodes_file_is_not_taken_up`.

**Cost and limits.** None seen.

**A second way,** which an independent tester (a model) found. A leader lost only its peers' packets of over 1,400 bytes. Surveys are small, so it kept the lead, and 2,093 of 2,628 traces took over 10 s.
A voter's survey of the leader now carries 1,600 bytes, which costs the leader at most 13 kB a second. Counting failed commands instead would have moved the leader under mere load. The test is
`a_leader_that_gets_only_small_packets_hands_over`. A path that loses only jumbo frames is not noticed.
