# K1031: an outage paged nobody if looks were slow

**Found by** an independent tester (a model).

**How it showed.** Beside three services that call many addresses, a service failed a tenth of all requests for 35 s, and no incident came. At full size 600,000 requests failed so. Nothing said that the watch was behind.

**Cause.** An incident takes two looks that hold it, and time that had slipped out of the looks was never looked at again. [Many addresses](K1032-many-addresses-stall-the-overview.md) made the looks slow.

**Fix.** The watch keeps account of the steps that two looks have not held with their traces, and gives them [a late look](../late-looks.md). Its delay is in the status, the metrics and the shipped alerts.
It has threads of its own, and one look that fails no longer discards the others' findings.

**Left.** Its reads still share each node's slots for short tasks with readers' views of the present.

**Cost.** One small entry in the catalog's log for each round. Where rounds are 6 s apart or agents 5 s late, one more look about every 20 s.

**Tests.** `harm_between_two_slow_looks_is_declared_with_its_dates_and_a_hiccup_is_not`, `the_next_leader_tells_of_the_present_first_and_then_of_each_outage_that_nobody_watched`,
and in the seeded simulation `an_outage_is_told_though_it_began_and_ended_while_no_node_ran_or_no_agent_was_heard`.
