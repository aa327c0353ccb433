# K504: clocks that were set back moved the periods of earlier losses

**Found by** an independent tester (a model).

**How it showed.** An agent lost 10 s of spans, and searches of that time said so. After all nodes' clocks were set back by two minutes they no longer did, and the status showed the loss two minutes earlier.

**Cause.** Books keep those periods in cluster time. The status turned them into dates by the present clocks, while traces keep the dates that they were sealed with.

**Fix.** The catalog keeps its last 64 changes of the clocks, and each period goes by the clocks of its own time. The periods of long requests had the same mistake, and so had the date of a step in `clocks`.

**Tests.** `a_period_of_loss_keeps_its_date_when_the_clocks_are_set_back` and `so_does_the_step_of_a_hosts_clock`.
