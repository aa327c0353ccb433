# A50: the flow took a burst or a saturated process for a full pool

**Found by** measurements on the [held-back line](../held-back.md).

**Cause.** A burst fills a small pool ten times within milliseconds, and a saturated process keeps a steady number of calls out. The false queue cost links.

**Fix.** A pool must stay full for 25 ms, and a process with another queue has none. These are that line's `bc7dfec2` and `26e06ac4`.

**Test.** `the_flow_takes_no_saturated_process_for_a_full_pool`. The burst has none of its own.
