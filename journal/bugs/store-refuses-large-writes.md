# A store that refused only large writes stopped sealing, and nothing named it

**Found by** an independent tester (a model).

**How it showed.** MinIO was behind nginx with its default limit of 1 MiB. After a short outage the backlog's blobs were larger, and were tried for ever while `status` and the alert saw nothing.

**Cause.** Any write that passed ended the store's outage, and small ones kept passing.

**Fix.** Writes are also watched by the power of two of their size, and a success clears only its own size and the smaller ones. That shows in `status`, the metric and the alert. It does not take the node's work away or fail `/ready`: if only merges are too large, the cluster still serves. The first write after a full outage also clears the note on reads, which had lingered for up to a minute.

**Cost and limits.** The backlog waits until the limit is raised. Blobs are not cut to fit it.

**Test.** `small_writes_that_pass_do_not_hide_large_ones_that_fail`.
