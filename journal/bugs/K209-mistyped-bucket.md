# K209: one mistyped bucket stopped all storing

**Found by** an independent tester (a model).

**How it showed.** A running cluster was given `[blobs.s3]` one node at a time. The first named a bucket that did not exist. The other two were then kept out, and none of 900 spans was stored.

**Cause.** The first node's store counted as used before any request had gone to it, and a used store stands against all newcomers.

**Fix.** A node that has worked must list a new store before it tells the others of it. Until then it takes no work, and says why.

**Not taken.** Letting a majority outvote a used store that has no blob yet. The first node runs on, and would write to its own bucket if that exists.

**Test.** `a_working_node_is_not_let_in_with_a_bucket_that_does_not_exist`.

**Cost.** A cluster cannot be moved to a store while that is down.

**Left.** A wrong prefix, or a wrong bucket that exists, still stands. That node then stores what it is sent.
