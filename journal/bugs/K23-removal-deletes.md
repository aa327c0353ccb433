# K23: `remove` deleted sound traces

**Found by** an independent tester (a model). Removing one dead node of four expired about 200,000 of 1.29 million spans.

**Cause.** As for K21: the default budget was the members' mean disk times their number.

**Fix.** The same mark. A removal lowers the budget only to nine tenths of the disks that are left.

**Test.** `a_removal_lowers_the_budget_only_to_what_fits_or_by_order` and `neither_a_shrunken_disk_nor_a_removal_costs_a_trace`.

**Cost and limits.** Removing over four ninths of the disks of a cluster at its default budget still thins, with no question asked: a tenth when six nodes become three.
