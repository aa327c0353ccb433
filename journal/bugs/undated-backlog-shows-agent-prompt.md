# An agent that was 14 s behind was shown as prompt

**Found by** the fault simulation, at seed 1,200,039.

**How it showed.** A host's clock was set an hour ahead, and its agent restarted several times without an answer. While it shipped what those starts had left, the status said that it was 0 ms behind.

**Cause.** Such batches have no anchor, so their watermarks lay an hour ahead. The book cut them down to the time of their arrival.

**Fix.** An earlier start's watermark that lies in the future leaves the host's where it was.

**Cost.** None.

**Left.** A clock that is ahead by less than the backlog's age still takes that much off the lag, until the backlog is shipped.

**Test.** `an_earlier_starts_backlog_on_a_clock_that_is_ahead_does_not_show_its_host_as_prompt`, and that seed.
