# K29: refused writes made the budget drop failed traces

**Found by** an independent tester (a model). After 8 s of refused S3 writes, 215 of 217 failed traces were gone.

**Cause.** Any error of a rewrite passed for "no room" if the local disk was at its reserve.

**Fix.** A put says `Full` only if so many disks refused it as full that no quorum was possible. Only that lets a thinning become a drop.

**Test.** `a_put_is_refused_as_full_only_if_full_disks_alone_prevent_it` and `failed_writes_beside_a_full_disk_drop_no_failed_trace`.

**Cost and limits.** Peers send refusals as text, so the cause is matched by a shared constant, which older nodes send too.
