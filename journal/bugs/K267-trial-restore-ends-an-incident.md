# K267: a trial restore ended a real incident

**Found by** an independent tester (a model).

**How it showed.** Five minutes after a backup was tried out, the trial told the real cluster's receivers that its incident was no longer seen.

**Cause.** A restore kept the open incidents, and the trial had no traffic.

**Fix.** A restore ends the backup's incidents at the backup's time, and counts all their notices as sent. If the harm goes on, the restored cluster declares its own.

It judges no request from before the backup. The first fix lacked that, so a trial of a fresh backup declared the same harm anew, and then ended it.
A real restore also revived an incident that had ended since the backup (K424), which this mends too.

**Tests.** `a_restored_cluster_declares_none_for_the_requests_of_its_backup`, `a_restored_cluster_has_nothing_to_follow_or_tell_of_its_backups_incidents`.

**Cost.** After a real loss, a webhook gets no end for an incident that was open in the backup.
