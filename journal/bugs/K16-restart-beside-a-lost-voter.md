# K16: a restart while another of three voters is gone stops the cluster (open)

**Found by** the project's own tests, and listed by an independent tester (a model).

**How it shows.** The node that restarts waits for the missing voter, and the third has no majority. A one-node cluster likewise waits after a restart for a node that `init` has added and that has yet to join.

**Cause.** A node cannot know that its disk is not an old copy. It votes again only after a leader has committed without it, or after it has heard every node that might know more.

**Why it stays.** With one voter gone, a change may have been committed by that voter and this one alone. If this disk was rolled back, the two that remain look exactly as they do after a plain restart. Going on
would lose acknowledged spans with nothing to show it, and waiting loses none: agents spool, the node says whom it waits for, and `abandon-missing` ends the wait. Telling the two cases apart needs a counter that no
rollback can reach, which a plain machine lacks.

**Tests.** `known_issue_two_voters_of_three_go_on_after_one_of_them_restarts` and `known_issue_a_lone_node_restarts_while_the_node_that_it_was_told_of_has_yet_to_start`, both expected to fail. The other half of K16 is in [the upgrade](upgrade-from-5935a2f.md).
