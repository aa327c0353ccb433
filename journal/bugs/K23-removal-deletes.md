# K23: `remove` deleted sound traces

**Found by** an independent tester (a model). Removing one dead node of four expired about 200,000 of 1.29 million spans.

**Cause.** As for K21: the default budget was the members' mean disk times their number.

**Fix.** The same mark. A removal lowers the budget only to nine tenths of the disks that are left, and `remove` refuses if the traces would not fit in that. Its message gives the order that accepts the loss.

**Test.** `a_removal_lowers_the_budget_only_to_what_fits_or_by_order`, `a_removal_that_would_cost_traces_is_known_beforehand` and `neither_a_shrunken_disk_nor_a_removal_costs_a_trace`.

**Cost and limits.** Removing over four ninths of the disks of a cluster that is at its default budget takes a second command. The first fix left that case to thin unasked: a tenth when six nodes became three.

**Two more ways,** which an independent tester (a model) found. A dead member held an upgraded cluster at level 1, where the budget still follows the disks, and removing it deleted 222,897 of 1,296,912 spans. The
same refusal now stops that. And growing from one node to three under a given budget deletes half or more. That is kept: the budget is for all copies together, and the bytes really held then pass it. The manual says to
raise it first.

**And two after that,** from another independent tester (a model).

| Find | Cause | Fix | Test |
| --- | --- | --- | --- |
| Five nodes were upgraded with one dead, which takes the override. 309,343 of 1.66 million spans expired | At level 1 the budget followed the members, and only `remove` was guarded | What is held when the first upgraded node speaks is granted, and until then whatever is held | `what_was_held_at_an_upgrade_stays_though_a_member_is_given_up_first` |
| Under a given budget no removal was refused. The drain filled the other disks, and ingest stopped | The check compared budgets, and a given one ignores the disks | It also holds the traces against nine tenths of the disks that would be left | `a_removal_that_would_fill_the_other_disks_is_known_under_a_given_budget_too` |
| On unequal disks that still let a drain fill the small ones, and wait without a reason | Every disk counted as the largest | It goes by what can be placed | `a_removal_that_leaves_one_large_disk_goes_by_the_small_ones` |
| So did the removal of one of two small disks | What can be placed was reckoned for two copies, and a drain ends only with three | It is reckoned for all copies. The tester's disks count as larger than they are, by the rule that a disk offers at least a tenth of its size, so a drain also names the full disks that it waits for | The same test, which had expected that removal to pass |

Suspending the budget until level 2 was the tester's suggestion. A dead member can hold a cluster at level 1 for good, and its disks would then fill.

The first form of that last fix changed a measure that the default budget shares, so that one small disk would have lowered it. No test noticed, and we saw it only because the script still failed.
`one_small_disk_of_three_does_not_lower_the_default_budget` holds it now.
