# K204: an old state passed for the newest backup

**Found by** an independent tester (a model).

**How it showed.** A plain restore lacked 800 of 1,000 traces, and reported success. It had taken the backup of a trial restore, or one from while the clocks were 30 days ahead.

**Cause.** The newest was the greatest name, and a name is the cluster's wall time. A restored cluster keeps its id, so nothing told its backups from the original's.

**Fix.** A restore reads every catalog of the place. One backup leads to another if both have the same history, and neither the count of commands nor cluster time has gone back.
The history is the name of the cluster's folder in a bucket, which every founding and restore draws anew, so backups of the earlier release have it too.
If more than one backup leads to no other, the restore lists those and asks. `cluster up --restore` has gained `--backup` for the answer.

| Also weighed, on paper | Why not |
| --- | --- |
| Refuse a restored cluster's backup | After a real disaster the nightly job would fail |
| Prefer a successor if the original has no later backup | A trial of the newest backup looks just the same |
| Number the backups of a place | It does not order those of the earlier release, or two at once |

**Two more faults, by reading.**

- Clusters restored from one backup give their nodes the same ids, and a generation is the clock's second. So two could name different blobs alike, and one's backup would
  replace or trust the other's file. A restored cluster's generations now begin at 31 bits of its history's name.
- A damaged catalog stopped all later backups (part of K209). A backup now passes over it. It also lists the backups that were there before it, so a restore knows
  whether a damaged one may be the newest, and only then asks.

**Tests.** `a_restore_asks_which_history_is_meant_and_each_comes_back_whole`, `the_newest_backup_is_not_told_by_its_date`,
`a_damaged_catalog_is_passed_over_only_once_a_later_backup_has_followed_it`.

**Cost.** A restore without `--backup` reads all catalogs. After a restore and a backup to the same place it always asks.

**Left.** Two clusters that run from copies of the same data folders have one history's name. They are told apart only while the later backup has the fewer commands.

**Later.** Two clusters that ran from copies of the same data folders still passed for one history, if the second had come further. Each start of a node begins a leg of the history by which cursors are placed,
so a backup now leads to another only if that has its last leg. The test is `two_copies_of_one_table_do_not_lead_to_each_other`.
