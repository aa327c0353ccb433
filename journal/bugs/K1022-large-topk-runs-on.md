# K1022: a large `topk` stopped all reads, and ran on with no reader

**Found by** an independent tester (a model).

**How it showed.** After `rate() by (…) | topk(10000)` was asked once for each core, the node gave no trace, search or status for over two minutes. With a count of a million it was killed.

**Cause.** Ranking made every series in every step, cost series × steps × count, and kept all the winners before the limit applied. It ran on the threads of light questions, after the metric's turn was given back.

**Fix.** Each step gets one cutoff, selected among the cells that have spans. The zeros of the other series are counted and never made. Only the series within the limit are made, and each is reserved.
That work runs at a low priority, and owns the metric's turn and memory. The same question takes 0.1 s.

**Cost.** None was measured. A sort that has begun still runs to its end, which the tallies' limit bounds.

**Tests.** `a_large_rank_makes_only_the_series_that_are_asked_for`, `ranking_keeps_in_each_step_what_a_plain_sort_keeps`.
