# K23: `remove` deleted sound traces

**Found by** an independent tester (a model). Removing one dead node of four expired about 200,000 of 1.29 million spans.

**Cause.** As for K21: the default budget was the members' mean disk times their number.

**Fix.** The same mark. A removal lowers the budget only to nine tenths of the disks that are left, and `remove` refuses if the traces would not fit in that. Its message gives the order that accepts the loss.

**Test.** `a_removal_lowers_the_budget_only_to_what_fits_or_by_order`, `a_removal_that_would_cost_traces_is_known_beforehand` and `neither_a_shrunken_disk_nor_a_removal_costs_a_trace`.

**Cost and limits.** Removing over four ninths of the disks of a cluster that is at its default budget takes a second command. The first fix left that case to thin unasked: a tenth when six nodes became three.

**Two more ways,** which an independent tester (a model) found. A dead member held an upgraded cluster at level 1, where the budget still follows the disks, and removing it deleted 222,897 of 1,296,912 spans. The
same refusal now stops that. And growing from one node to three under a given budget deletes half or more. That is kept: the budget is for all copies together, and the bytes really held then pass it. The manual says to
raise it first.
