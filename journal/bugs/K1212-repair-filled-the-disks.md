# K1212: repair filled the disks, and the cluster stopped after a loss that it should survive

**Found by** an independent tester (a model), with two sites of three nodes at their default budget. A minute after one site went down, the other refused all spans and sealed nothing.
So did four nodes at four fifths of their disks, when one was lost or drained.

**Cause.** The budget counts the disks of nodes that are down, so that an outage deletes nothing. But every blob still got three copies on the disks that were left, and repair took their last byte for that.

**Fix.** While nodes are down or draining, and three copies of everything would fill over 95% of the others' disks, blobs get two. That holds for new blobs as for repair: new ones alone would have
filled the disks within one period of retention. They count as short of copies, and a drain says what it waits for. Repair also leaves the last 5% of any disk to new blobs.

The budget was divided by as many copies as blobs had. After a long outage that is two, so the traces would have grown by half, filled the disks and been deleted on the site's return.
In an outage of a cluster of four or more it is now divided by three.

**Not chosen.** Lowering the budget during an outage deletes traces for a fault that may pass. A floor of free room alone would let third copies take the room that second ones need.

**Left.** If even two copies do not fit in what is left, new spans fill the disks in the end, and `/ready` says to add room or lower the budget.

**Tests.** `an_outage_leaves_out_third_copies_that_do_not_fit_and_keeps_their_room` and `neither_puts_nor_repair_make_third_copies_that_would_not_fit`.

**Cost.** In such an outage blobs have two copies.
