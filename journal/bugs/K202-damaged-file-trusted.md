# K202: a later backup trusted a damaged file

**Found by** an independent tester (a model).

**How it showed.** One bit was flipped in a file of an earlier backup. The next backup reported success, and its restore lost 1,182 of 4,000 traces.

**Cause.** A backup skipped every blob whose name and size were in the place's listing.

**Fix.** The listing is gone. A backup reads each blob with the call that a restore uses, copies it if that fails for any reason, and reads it
again. It reads its catalog back too. That call now checks the size as well: an emptied file passed its checksums, having none, and
stopped a restore even with `--accept-data-loss`.

**Test.** `a_backup_replaces_the_damaged_files_of_earlier_ones`.

**Cost.** Every backup reads its whole size from the place, where a later one read only a listing. The nodes still send only what is new.
A store's own checksums would spare that, but a folder has none, and they tell what was written and not what can be read.

**Left.** A blob that only earlier backups list is no longer on the nodes, so nothing can mend it.
