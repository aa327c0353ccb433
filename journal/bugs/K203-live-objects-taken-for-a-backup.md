# K203: a backup took the nodes' objects for its own

**Found by** an independent tester (a model).

**How it showed.** The nodes had `prefix = "blobs"`, and the backup went to the same bucket. It copied 0 bytes and reported success. Its restore lost all 500 traces.

**Cause.** A listing has all depths, and only each object's last name was kept. So `blobs/CLUSTER/X` passed for `blobs/X`.

**Fix.** Since [K202](K202-damaged-file-trusted.md) a backup lists no blobs, and reads the very paths that a restore will. The same mistake was in three more places:

| Place | Now |
| --- | --- |
| The list of catalogs | Has one depth |
| The nodes' listings of their folder in a bucket, where a backup below it passed for their copies | Skip deeper objects |
| A backup into a node's data folder, whose `blobs/` has the same names and checksums until the node deletes them | Is refused |

**Test.** `a_backup_takes_no_file_of_the_nodes_or_of_a_deeper_folder_for_its_own`.

**Cost.** None.
