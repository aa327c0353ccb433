# K233: two stray times hung `reconstruct`, and an endless line ended `view`

**Found by** an independent tester (a model).

**How it showed.** 50 records, two of them dated 1970, were not done in 60 s. A trace file with a hole of gigabytes took all of `view`'s memory.

**Cause.** The skip over quiet times went to the next record's start. A record that another held back kept that in the past, so 57 years were stepped through. Trace files had no limit on a line.

**Fix.** The skip passes over events that have long been due, and counts the shipping of records that have not begun. A line may have 256 MiB.

**Tests.** `records_that_were_shipped_decades_after_their_times_are_not_waited_for` and `a_line_with_no_end_is_refused`.
