# K1008: a restore and `remove` deleted data without `--accept-data-loss`

**Found by** an independent tester (a model).

**How it showed.** One node was restored onto three, and 18 of 30 SDKs' traces and 2,130 of 5,000 captured ones were deleted. A move to a smaller disk, on which all fitted twice, cost 9 of 12 SDKs' traces.

**Cause.** Both checks held the segments alone against the budget. Retention then gave parcels only a tenth, and segments only the rest.

**Fix.** Retention deletes nothing while both kinds fit together ([K1007](K1007-lower-budget-deletes-what-fits.md)), and both checks count both. So the move loses nothing, and the restore is refused.

**Cost.** None.

**Tests.** `a_removal_that_would_cost_parcels_is_known_beforehand` and `a_restore_knows_what_its_budget_would_delete_of_both_kinds`.
