# Nodes were ready while no blob could be written

**Found by** an independent tester (a model).

**How it showed.** With `blobs/` on a mount of its own, every rename into it failed. Nothing was acknowledged, and all nodes were `working` and ready.

**Cause.** `/ready` knew of the catalog's disk and of full disks, and of no other reason for a put to fail.

**Fix.** After 10 s in which every put has failed, `/ready` answers 503 with the cause, until one succeeds. A data folder must still be one file system.

**Cost.** None.

**Test.** `puts_that_keep_failing_are_named_until_one_succeeds`.

**The status.** Another independent tester (a model) found that only `/ready` told of it. `storage.store_fault`, and so the metric and the alert, now cover failing puts on disks too, and the node keeps trying an empty put so that this ends with the fault.
