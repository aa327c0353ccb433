# K70: one fast clock moved cluster time

**Found by** an independent tester (a model), with one of three voters' clocks running 2% fast.

**How it showed.** 14 of 14 hosts were flagged as stepped, 147 of 3,425 traces were shown up to 305 ms off, and a node logged four times in 55 s that most clocks were set back.

**Cause.** Each node carries the floor of cluster time forward on its own monotonic clock, which follows a slew, and adopts any member's higher floor. So the floor ran at the fastest clock's rate. Once it was 250 ms above the median, the gap passed for a step back.

**Fix.** After each survey a floor that is at most 250 ms above the median's time comes down to it. Drift can then add up for only half a second, while a step opens the whole gap at once and is still seen. Taking peers' floors only at a start was considered, but would leave the fast node's own floor wrong whenever it leads.

**Test.** `a_fast_clock_does_not_pass_for_a_step_back_of_the_others_but_a_step_is_still_seen` in `consensus/src/clock.rs`.

**Cost.** Steps back of under 250 ms no longer add up to one large step. Cluster time stands still through each, as it did through the first.

**A second way,** which an independent tester (a model) found. The fast node was paused for 25 s, so its floor gained 500 ms at once and the others took it: traces moved by up to 516 ms. Now a node takes its
peers' floors only until it has recovered, and lets its own come down by a twelfth of the time for which it could not read the clocks. The script then moved no trace by over 47 ms. The same test covers it. A real step back
that is smaller than a twelfth of a cut which spans it passes on that node for drift, until it applies the next entry.
