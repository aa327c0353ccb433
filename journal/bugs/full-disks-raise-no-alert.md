# Full disks stopped all ingest, and no critical alert fired

**Found by** an independent tester (a model).

**How it showed.** Another program filled the disks. No span was stored, and `reqpath_store_failing` stayed 0.

**Cause.** Puts that are refused as full are noted apart, so that a node is ready again soon after there is room. The status's `store_fault` did not read that note.

**Fix.** It does, for the 5 s after each such refusal.

**Cost.** None. One full disk of three refuses no put, and still shows only in `status` and as missing copies.

**Test.** `full_disks_are_a_fault_of_storage_while_they_refuse_puts`.
