# A backup of one node lacked a third of all old traces

**Found by** an independent tester (a model), in 2 of 22 backups of a node behind a link of 3 to 10 Mbit/s, and in none of 21 without the limit.
`status` showed no blob short of copies. After the restore a write-off took 1,767 of 5,171 traces.

**Cause.** A merge was committed with two copies, like any blob, and the commit releases its inputs. The slow node's catalog had that entry before its disk had
the output. The status leaves out new blobs for 3 s ([the earlier fix](K24-backup-lacks-traces.md)), and this new blob held the oldest traces.

**Fix.** A blob that replaces others waits for its last copy before it is committed. If that copy fails, the merge goes on, and the blob counts as short at once.

**Not chosen.** Refusing the merge while a third copy fails would stop compaction and retention for as long as one disk is full. Waiting only in clusters of
up to three would have larger ones show short blobs after every merge.

**Tests.** `a_merge_is_committed_with_all_three_copies` and `a_merge_whose_third_copy_fails_goes_on_and_is_short_of_copies_at_once`.

**Cost.** A merge takes as long as its slowest holder, and at most 4 s more plus its transfer. Ingest and seals do not wait.

**Left.** New traces are still acknowledged with two copies, so one node can lack the last 3 s (`known_issue_a_backup_of_one_node_can_lack_the_last_seconds`).
Counting those would show short blobs in every working cluster. A sound fix has a node fetch what it lacks before it stops. The manual said "everything",
which was never true of those seconds, and now says what holds. Stopping all nodes gives everything.
