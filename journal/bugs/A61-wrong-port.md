# A61: a wrong port in a caller's settings named that address

**Found by** an independent tester (a model).

**How it showed.** nginx got a wrong port for an upstream. The verdict named the address, where no service had ever been, with nginx as its rival.

**Cause.** Refusals always moved the blame to the callee's end.

**Fix.** If the caller has left another port of the same host for one that never answered, the caller is what changed, and is named. It stays a hedge, as the callee may be late to move.

**Test.** `a_wrong_port_in_a_callers_settings_names_the_caller`.
