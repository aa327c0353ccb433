# K246: a clock that was set ahead erased the marks that let nodes restart

**Found by** an independent tester (a model).

**How it showed.** With one node of three down, another restarted under a clock two hours ahead, and neither served.

**Cause.** A starting node cleared all of its user's notes by their age on the wall clock.

**Fix.** It keeps the newest 4,096. Whether a mark still holds was always judged by the time since the boot.

**Test.** `the_newest_notes_stay_however_old_they_seem`.

**Cost.** Up to 16 MiB of shared memory, on a machine that has run that many different nodes since its boot.
