# K818: a restore onto nodes of two releases ends early (open)

**Found by** an independent tester (a model).

**How it shows.** A restore onto a cluster with nodes of `1cf00ac1` and of this release ended with "some blobs have no copy yet" in 4 of 14 runs. A retry at once worked in 2 of 3. The restore says so and stays unfinished, so nothing is lost unseen.

**Cause.** Not traced, for lack of time. `finish_restore` refuses while the catalog lists a blob with no copy.

**Test.** None, since the cause is unknown and the scene needs the released program.
