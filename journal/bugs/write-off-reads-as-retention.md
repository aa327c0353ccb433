# A write-off was reported as retention, and seemed to reach ever later

**Found by** an independent tester (a model).

**How it showed.** After one small segment was written off, exports said that retention had removed all traces from before a time that lay after the loss, and moved on with each merge.

**Cause.** A write-off drops a segment as retention does. The time was taken from the next segment to begin after the dropped one, and merges across the hole moved that further off.

**Fix.** The table keeps the latest stamp that it has dropped, and uses it when a segment spans the hole. Messages name both causes.

**Cost and limits.** The table has one mark for both, so every period that begins before the hole counts as partial, though older traces are there. The tester's script wants no mention of retention at all, and so still fails.

**Test.** `what_is_kept_after_a_write_off_stays_kept_through_a_merge_across_it`.
