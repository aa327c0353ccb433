# K38: disks that filled below the budget stopped the cluster

**Found by** an independent tester (a model). With one large disk and two small ones nothing was stored from 100 s on, and nothing expired.

**Cause.** The default budget pooled disks that each hold everything, and thinning needs a write.

**Fix.** The default is half of what can be placed. Thinning may take half of the reserve. `/ready` names full disks while puts are refused for them, and `status` names their nodes.

**Test.** `the_default_budget_fits_unequal_disks` and `disks_at_their_reserve_are_thinned_when_the_time_is_up`.

**Cost and limits.** Clusters with unequal disks get a smaller default, but never less than they held at the upgrade. Disks that fill below a given budget still refuse spans until traces age or the budget is lowered. Deleting early instead would let a disk lower what is kept.
