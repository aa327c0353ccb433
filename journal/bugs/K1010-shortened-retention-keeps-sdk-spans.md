# K1010: a shortened retention kept SDKs' old spans

**Found by** an independent tester (a model).

**How it showed.** After `--all 5m`, spans of 27 minutes were still given. That order is the way to be rid of a secret.

**Cause.** A merged parcel went only with its newest span, and nothing in it said when the others had come.

**Fix.** From level 6 a merge writes each entry's time beside it. A parcel that spans too long a time is rewritten without its old entries, by the rule that splits segments, and the catalog counts them as expired.

| Option | Why not |
| --- | --- |
| Go by the spans' own times, with no new format | They are on their senders' clocks, so a slow clock would lose its spans early |
| Hide old spans when they are read | The secret would stay on the disks and in backups |

**Cost.** Nine bytes an entry before compression, and a second version of the format. What was merged before level 6 has no times, and still goes with its newest span.

**Tests.** `a_shortened_retention_takes_the_old_spans_out_of_a_merged_parcel`, `entries_keep_their_times_through_merges_and_expire_by_them` and `a_trimmed_parcel_keeps_its_place_and_its_spans_are_counted_once`.
