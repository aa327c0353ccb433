# A late agent showed as prompt after a restart under a clock set ahead (open)

**Found by** the fault simulation, in seed 1200039: the one failure among 700 new seeds.

**How it shows.** For a moment the status has an agent that is many seconds late as `prompt`, 0 ms behind.

**Cause.** Its first batches had no anchor, and watermarks an hour ahead; a print in the replay showed that. The books cut a watermark back to the time of its commit, which reads as "has reported up to now".
The first guess, that the lag of a host that has only greeted is lost in a hand-over, was wrong.

**Not built.** Passing over a watermark that lies in the future would mend this, but would show a prompt agent with such a clock as late.

**Test.** `known_issue_a_watermark_from_the_future_says_nothing_of_how_far_a_host_has_come`, expected to fail.
