# K25: a node with another S3 prefix passed for sound

**Found by** an independent tester (a model). After its crash 13 of 40 final traces could not be read.

**Cause.** The catalog knew only that a blob was in some bucket, and the writer's cache hid the fault.

**Fix.** Each profile names its bucket and prefix, and whether the node was let in with them. A node that differs from those in use waits before it opens its blobs. Until any is in use, a plurality that the unheard members cannot overturn decides.

**Test.** `most_founders_choose_the_store_and_no_newcomers_change_it`.

**Cost and limits.** A marker object was considered: it would also catch a wrong endpoint, but whichever founder wrote it first would decide, the mistaken one too. So a second store with the same bucket and prefix at another endpoint is not told apart. Founders with a store wait until most of them have started.
