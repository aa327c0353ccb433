# K265: one incident's notices held up another's

**Found by** an independent tester (a model).

**How it showed.** Of two incidents, Alertmanager got only the older again. A webhook that refused one notice never got the next incident.

**Cause.** Each receiver had one task and one timer, which always took the oldest notice that was due.

**Fix.** Each incident has its own task for each receiver. Its end still never comes before its beginning.

**Tests.** `each_of_two_incidents_is_repeated_to_alertmanager`, `a_refused_notice_holds_up_no_other_incidents`.

**Cost.** A receiver that is down is tried every 8 s for each incident that it lacks, and gets those in any order when it is back.
