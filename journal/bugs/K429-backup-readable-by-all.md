# K429: a backup into an existing folder was readable by every user

**Found by** an independent tester (a model).

**How it showed.** In a mount point, `blobs/` and `catalogs/` had mode 755, and their files 644.

**Cause.** Only a place that the command made itself got mode 700.

**Fix.** The command makes those two folders with that mode. It leaves the modes of folders that exist, which may be an operator's choice.

**Test.** `a_backup_into_a_folder_that_exists_is_for_its_owner_alone`.
