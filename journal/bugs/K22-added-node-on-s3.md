# K22: adding a node to a cluster on S3 deleted most traces

**Found by** an independent tester (a model). A node without `[blobs.s3]` joined, and up to three quarters of the spans expired within a minute.

**Cause.** The newest segment alone told whether blobs were in a bucket. When it was the new node's, the disks' default budget applied, and any budget was divided by three.

**Fix.** The budget is divided by the copies that the blob table lists, and there is no default while a bucket holds blobs. A node without the table waits (see K25).

**Test.** `only_real_copies_count` and `a_node_without_the_store_gets_no_work_and_brings_no_budget`.

**Cost and limits.** A first version counted a new blob with two recorded copies as two. The limit would then have wavered with each commit, and put jobs off as outdated. Such a blob now counts as many copies as the others have.
