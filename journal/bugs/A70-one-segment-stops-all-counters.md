# A70: one unreadable segment stopped all services' counters

**Found by** a model that read the journal.

**How it showed.** After every copy of a new segment was lost, no counter rose until a write-off. Burn-rate alerts were blind meanwhile.

**Cause.** The counters had one place among the commits, and a roll-up that lacked a segment was an error.

**Fix.** They pass such a segment over, and keep its commits as owed. Each later round tries one of those again, and a write-off or retention ends the debt. `reqpath_commits_uncounted` includes them.

**Rejected.** Dropping those commits is simpler, but a segment is far more often out of reach for a while than lost.

**Tests.** `the_services_counters_go_on_past_a_lost_segment` and `commits_that_were_passed_over_are_counted_once_though_they_have_been_merged_since`.

**Cost.** A leader of an earlier release forgets what is owed. Owed commits are tried only while new ones come.
