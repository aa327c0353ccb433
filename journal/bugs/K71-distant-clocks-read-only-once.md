# K71: nodes over 50 ms apart read each other's clocks only once

**Found by** an independent tester (a model), with round trips of 70 ms.

**How it showed.** One node started an hour ahead and was put right. Later another's clock went an hour ahead, and cluster time moved by 3,600 s, though only one clock was wrong.

**Cause.** A reading that took over 50 ms never replaced an older one, however far apart they were.

**Fix.** A slow reading is off by at most half its round trip, so it replaces an older one that lies outside that range.

**Test.** `a_distant_clock_that_is_put_right_is_read_again` in `consensus/src/clock.rs`.

**Cost.** None seen.
