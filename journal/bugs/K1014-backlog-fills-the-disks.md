# K1014: a backlog filled the disks, and the cluster stopped for good

**Found by** an independent tester (a model).

**How it showed.** After 30 s at twenty times the load, on disks with 144 MiB above their reserve, 142 MiB were stored and only 3 were traces. Nothing was sealed or acknowledged again.

**Cause.** Ingest never looked at the room, and log objects had the same claim on a disk as the segments, receipts and checkpoints that alone can free them.

**Fix.** The catalog knows when the ingest log is over half as large as the room that is left. Agents may then ship only what is to be linked next, what works the backlog off may take part of the reserve,
and the log lets go of what is sealed wherever it lies. [The decision](../room-for-a-backlog.md) has the options that failed.

At first the blobs in the reserve counted as a disk's capacity, so a backlog raised the default budget for good and the disks stayed full. Another tester (a model) found that,
and `blobs_in_the_reserve_add_nothing_to_a_disks_capacity` tests it.

**Cost.** While the disks are short of room no live window is open, so the present waits behind the backlog. Until feature level 6 the log is released only from its head, and batches take none of the reserve.
If a checkpoint's copies are all lost during such a time, its replacement takes the released log objects for lost ones. With a budget that is larger than the disks, traces now fill a quarter of the reserve before ingest stops.

**Tests.** `an_overloads_backlog_that_is_larger_than_the_disks_drains`, `an_outages_backlog_that_is_larger_than_the_disks_drains`, `the_log_lets_go_of_what_lies_in_a_gap_of_every_checkpoint` and `the_disks_are_short_of_room_only_if_no_two_have_enough`.
