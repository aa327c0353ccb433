# K68: an agent's old disk counted stored spans as dropped

**Found by** an independent tester (a model), on `5935a2f`.

**How it showed.** All 18,000 spans were stored, and up to 892 more were counted as `agent_crashed`.

**Cause.** The copy's tally showed spans on their way. They were booked to the new stream, where the cluster could not set them against the old one.

**Fix.** They are added to the old stream's counts. The cluster ignores a report that is behind one that it has, and takes what it has stored off the rest.

**Tried.** The cluster alone cannot tell this from a crash on a full disk, where the loss is real.

**Cost.** One more write at the start after a crash. If that fails, or the old stream's counts never reached the disk, the new stream counts them as before.

**Tests.** `spans_that_a_crash_caught_are_counted_in_the_stream_that_made_them`, `an_old_disk_does_not_count_as_lost_in_a_crash_what_was_shipped`.
