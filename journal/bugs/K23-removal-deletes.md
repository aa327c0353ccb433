# K23: `remove` deleted sound traces

**Found by** an independent tester (a model). Removing one dead node of four expired about 200,000 of 1.29 million spans.

**Cause.** As for K21: the default budget was the members' mean disk times their number.

**Fix.** The same mark. A removal lowers the budget only to nine tenths of the disks that are left, and `remove` refuses if the traces would not fit in that. Its message gives the order that accepts the loss.

**Test.** `a_removal_lowers_the_budget_only_to_what_fits_or_by_order`, `a_removal_that_would_cost_traces_is_known_beforehand` and `neither_a_shrunken_disk_nor_a_removal_costs_a_trace`.

**Cost and limits.** Removing over four ninths of the disks of a cluster that is at its default budget takes a second command. The first fix left that case to thin unasked: a tenth when six nodes became three.
