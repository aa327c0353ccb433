# An export took another cluster's cursor for its own

**Found by** an independent tester (a model).

**How it showed.** `export --state` was pointed at a new cluster that had run beside the old one. It skipped as many of the new cluster's commits as the old one
had made, and said nothing.

**Cause.** A cursor held a sequence number and a time. Its time betrayed it only if the cluster had stood still, or not yet existed, at that moment.

**Fix.** A cursor names the cluster that gave it, and any other refuses it. A cluster that was founded after the cursor's time still begins at its own start and
says `Reqpath-Rewound`, since nothing is passed over then.

**Considered.** Going back to the start for every foreign cursor: one run against the wrong cluster would then send both clusters' whole history. Naming the table by its
first time: nodes that replay an earlier release's log from different snapshots would disagree on it.

**Cost and limits.** Cursors are about 20 characters longer. Those that earlier releases gave name no cluster, and are taken on trust once.

**Test.** `a_cursor_of_a_cluster_that_ran_at_the_same_time_is_refused`.
