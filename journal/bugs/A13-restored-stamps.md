# A13: a restored trace had a later stamp

**Found by** the fault simulation's judge, which then excused it.

**How it showed.** A trace that was committed, but not yet shown, as a backup began came back stamped with the time of the restore, and so `late`.

**Cause.** The stamp is given by a later entry than the commit, and the snapshot fell between the two.

**Fix.** The backup waits until its cluster has shown those traces, and holds their stamps too. Waiting for a moment with none unpublished would never end under load.

**Tests.** `a_trace_that_was_not_yet_shown_at_a_backup_is_restored_with_its_stamp`, and each seed that draws `LongRestore`.

**Left.** Backups of earlier releases, and copies of data folders, do not hold stamps that were given after them.
