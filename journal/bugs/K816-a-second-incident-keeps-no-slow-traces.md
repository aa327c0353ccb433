# K816: a slowdown that returned kept none of its slow traces

**Found by** an independent tester (a model).

**How it showed.** A slowdown returned after 70 s and got a second incident. After the shorter retention, 0 of its 802 slow traces were kept, and its example was gone. Without the first bout, 801 were.

**Cause.** Slow meant slower than 99% of the five minutes before, and those held the first bout.

**Fix.** An incident takes the lower bounds of any other that reached into those minutes. So a series keeps the bounds of its first.

**Test.** `a_slowdown_that_returns_keeps_its_slow_traces_each_time_and_no_usual_ones`.

**Left.** A hiccup that is no incident, and slows over 1% of those minutes' requests, still raises the bound: one of 2.5 s left the tester 304 of 802 slow traces. `known_issue_a_slowdown_after_a_hiccup_keeps_its_slow_traces` shows it.
The median of shorter steps' bounds should mend it. That changes what every incident keeps, and was not tried.

The tester's script now keeps 802 of 802.
