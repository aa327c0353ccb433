# A call from before a leap moved clocks on a new seat

**Found by** the fault simulation, seeds 1,100,029 and 1,100,216, and by an independent tester (a model).

**How it showed.** After a node joined or restarted, traces of hosts with right clocks were dated a minute or an hour off, and a few were complete. The hosts seemed to have reported far ahead, so their stored calls were called missing.

**Cause.** A long request's early call, or a late agent's, was joined long after one side's clock had leapt. A seat dropped such a sample only if it had heard the leap itself, and a new seat was not told of former clocks.

**Fix.** A sample is dropped if it contradicts its hosts' anchors by over a second, unless by those it is under 3 s old. Each view is told the hosts' former clocks.

**Tried.** Only thought through: dropping every sample that contradicts the anchors. A file's anchors do not follow drift, which over half a day can pass a second.

**Cost.** None seen.

**Test.** `a_long_requests_call_from_before_a_leap_moves_no_clock_on_a_worker_that_never_heard_of_it`, which was seen to fail first.

**A span of either clock.** In seed 1,100,083 a late agent's span fitted its host's former clock too, which made it 20 s younger. It waited for an agent that had died in between, and blamed it.
It still waits, but names no host that has reported past it by the anchor that it came with. The test is `a_span_that_may_be_of_either_clock_blames_no_agent_that_reported_past_its_own_time`, which was seen to fail first.
