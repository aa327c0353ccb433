# K446: an export that resumed was not told of gaps

**Found by** an independent tester (a model), with an agent that was away for 8 s between two runs.

**Cause.** Coverage was asked for once, by a first run. So a follower heard of no later gap either.

**Fix.** The state keeps the stamp of the last trace. Every run asks for the coverage from 15 s before that, and then every 5 s for the time since it last asked.

**Test.** `a_run_that_resumes_is_told_of_gaps_too`.

**Cost.** A gap that goes on is told again and again.
