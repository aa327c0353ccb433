# A late agent showed as prompt after a restart under a clock set ahead (partly fixed)

**Found by** the fault simulation, in seed 1200039: the one failure among 700 new seeds.

**How it shows.** For a moment the status has an agent that is many seconds late as `prompt`, 0 ms behind.

**Cause.** Its first batches had no anchor, and watermarks an hour ahead; a print in the replay showed that. The books cut a watermark back to the time of its commit, which reads as "has reported up to now".
The first guess, that the lag of a host that has only greeted is lost in a hand-over, was wrong.

**Fix.** Such a watermark of an earlier start, as in that seed, leaves the host's where it was.

**Left.** Passing over a running stream's too would show a prompt agent with such a clock as late. And a clock that is ahead by less than the backlog's age still takes that much off the lag.

**Tests.** `an_earlier_starts_backlog_on_a_clock_that_is_ahead_does_not_show_its_host_as_prompt`, and that seed, which failed before. `known_issue_a_watermark_from_the_future_says_nothing_of_how_far_a_host_has_come` is expected to fail.
