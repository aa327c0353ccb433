# K662: a closed incident hid a later outage

**Found by** an independent tester (a model). `1cf00ac1` was right.

**How it showed.** An operator closed an incident of `pay`. A calm minute later `pay` failed every request, and had no incident after 510 s.

**Cause.** New harm is accepted for 8 minutes, and harm that is older than the looks' baselines for a day. An outage that began within the 8 minutes was old by their end.

**Fix.** The watch notes a closed incident whose service gets worse after the closing. Such a one is accepted only for the 8 minutes.

**Test.** `an_outage_soon_after_a_closed_one_gets_its_own_eight_minutes_later`.

**Limit.** The note is in the leader's memory. A new leader makes it again while the onset is in view, which is for about six minutes.
