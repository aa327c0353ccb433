# Under a disk budget the checker excused the loss of any trace

**Found by** an independent tester (a model), by reading.

**How it showed.** K21 to K23 deleted sound traces, and no seed with a budget could have failed for it.

**Cause.** The checker cannot know a trace's size, so it took the retention under a budget to be zero.

**Fix.** A trace may be absent only if the next status says that retention has come that far. The budget in force may never be under the one that was set, and nothing may expire unless some status showed
three quarters of it in use. The 43 seeds of 256 that have a budget pass, among them those that add, drain and replace nodes.

**Cost and limits.** Statuses are samples, so thinning that goes too far once the budget has been reached is not caught here. The query crate's tests bound that.

**Test.** `every_promise_holds_under_every_fault`.
