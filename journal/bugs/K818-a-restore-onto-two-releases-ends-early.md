# K818: a restore onto nodes of two releases ended early

**Found by** an independent tester (a model).

**How it showed.** A restore onto a cluster with nodes of `1cf00ac1` and of `0bafb08d` ended with "some blobs have no copy yet" in 4 of 14 runs. A retry at once worked in 2 of 3. The restore said so and stayed unfinished, so nothing was lost unseen.

**Cause,** from the code; `1cf00ac1` was not run again. `6617977e` stopped the catalog from trimming during a restore, at every level. So the two releases' replicas differed: the older released the packs and checkpoints that
the backup had been about to trim, and the newer kept them. The command asks the nodes in turn. If an older one listed the blobs to copy and a newer one judged the end, those few had no copy.

**Closed** with no change. `0bafb08d` and its successor apply a restore's commands alike, and `1cf00ac1` is no neighbour of that successor.
A backup that was taken under load was restored 24 times onto three nodes, in every mix of the two releases and by the command of each: none failed.

**Lesson.** A change to how the catalog applies a command needs a feature level, even if it only leaves something out.
