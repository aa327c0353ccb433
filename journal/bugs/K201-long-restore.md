# K201: a long restore wrote off its own checkpoints

**Found by** an independent tester (a model).

**How it showed.** A restore of 667 s reported success. 24 spans of the backup were gone, and agents' rows called 339,800 stored spans dropped.

**Cause.** A restore begins with a catalog in which no blob has a copy. The upkeep that writes off a lost checkpoint after ten minutes ran on
meanwhile. The node then took `BlobError::Gone` for a copy that was no longer needed.

**Fix.** The catalog does no upkeep that deletes while `restoring` is set, and rejects write-offs and changes of segments. No blob can then
leave the table, so `Gone` is an error.

**Test.** `a_restore_gives_up_no_blob_however_long_it_takes`.

**Cost.** A restore also copies the few packs that the next trim would have released. The gate changes how the log is applied, and cannot wait
for a feature level, since a backup brings its own. So all nodes of one restore must run one release.
