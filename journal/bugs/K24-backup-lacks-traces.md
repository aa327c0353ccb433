# K24: a one-node backup lacked traces while no blob was short of copies

**Found by** an independent tester (a model). After 5 s down, a node lacked 2,312 to 2,518 of 3,200 traces, and a drained one lacked all.

**Cause.** The status hid every two-copy blob for up to two minutes, and a draining node got no copies.

**Fix.** It hides them for 3 s. In a cluster of up to three a draining node gets each last copy, repairs what it missed, and counts in the status.

**Test.** `a_new_blob_is_short_of_copies_only_if_its_third_does_not_come`, now after 4 s instead of 125, and `a_draining_node_of_three_still_gets_every_blob`.

**Cost and limits.** After a restart the status shows blobs short of copies for about a minute, until repair. The draining node is never part of the quorum while the others answer, or a drain under load would not finish.
