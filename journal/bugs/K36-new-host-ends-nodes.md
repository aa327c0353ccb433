# K36: a new host's first spans ended nodes

**Found by** an independent tester (a model), on `5935a2f`.

**How it showed.** Two of three nodes panicked together in 5 of 6 runs, when a host with no anchor called one whose clock was in doubt.

**Cause.** `Clocks` indexed its map by each sample's other host, which has no entry before its first solution.

**Fix.** It asks `is_unsettled`, which allows for that.

**Tests.** `a_host_without_a_clock_may_call_one_that_is_in_doubt`.
