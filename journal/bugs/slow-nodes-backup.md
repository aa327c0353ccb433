# A slow node's backup lacked old traces while no blob was short of copies (not fixed)

**Found by** an independent tester (a model).

**How it shows.** Behind a link of 10 Mbit/s, 1 of 7 backups of one node lacked a blob, and with it 1,767 of 5,171 traces. Without the slow link 10 of 10 were whole.

**Cause.** By reading. A merge commits with two copies and releases its inputs, so the third node's catalog can name the output before its disk has it. The status leaves such a blob out for 3 s (K24).

**Tried.** Only on paper. Counting it at once leaves the moment between the status and the stop. A merge that waits for every live node's copy would close that, but lets one slow node hold up compaction and retention, and was not built.
The manual now gives the backup of all stopped nodes first.

**Test.** `known_issue_a_new_blob_that_one_of_three_nodes_lacks_is_short_of_copies_at_once`, which is expected to fail. It shows the status, not the merge.
