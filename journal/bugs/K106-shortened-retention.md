# K106: after retention was shortened, traces stayed far too long

**Found by** an independent tester (a model). With 48 s ordered, traces of 92 s were served.

**Cause.** A segment expires by its newest trace, and those merged under the old setting span a twelfth of that.

**Fix.** A segment whose oldest trace is over a twelfth late is split between two commits, and the earlier part then expires as any other. Expiring it by its oldest trace would have deleted early, and trimming it in place would have needed new rules for cursors and for the status.

**Test.** `a_shortened_retention_splits_what_was_merged_under_the_old_one`. Every check of queries that runs at each stage of merging now runs on split segments too.

**Cost and limits.** The later part is rewritten up to twelve times, and keeps all the roll-ups, which cannot be parted. It needs level 2.
