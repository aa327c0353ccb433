# K548: two clusters' first backups shared a place

**Found by** an independent tester (a model).

**How it showed.** Both reported success. Their nodes had started in the same second, so their blobs had the same names, and one backup could not be restored.

**Cause.** A place's owner was known only from its finished backups.

**Fix.** A first backup leaves a file in `claims/`, and then looks for another's. That needs no conditional write, which some stores lack. Two that begin in the same instant are both refused.

**Test.** `a_place_is_taken_once_another_cluster_has_begun_its_first_backup_there`.
