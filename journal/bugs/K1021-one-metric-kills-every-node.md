# K1021: one metric killed every node in turn

**Found by** an independent tester (a model).

**How it showed.** `{} | count_over_time() by (duration)` over 800,000 spans killed a node of 512 MiB within 2 s. The command went on to the next, so all three died.

**Cause.** The tallies' 128 MiB held for each lane and each peer's reply, whatever the node's limit. It also counted only the cells, and a hash table that doubles takes three times that.

**Fix.** An outcome reserves its tallies and traces in the [node's budget](../memory-budget.md) as they grow, and a peer's reply before it is decoded. Replies are added up as they come. A small node gives a metric no more lanes than it has cores for.
The same question is now refused in 0.2 s, at 246 MiB.

**Cost.** A node of 512 MiB allows about 100,000 series. The estimate is for the worst moment, so it refuses some metrics that would just have fitted.

**Tests.** `metrics_and_look_ups_keep_to_the_memory_of_every_node_that_they_reach`, `a_metric_with_more_series_than_fit_is_refused_and_a_usual_one_is_answered`.
