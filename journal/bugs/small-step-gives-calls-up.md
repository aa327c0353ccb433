# A clock's step of under a second had a call given up too soon

**Found by** the fault simulation, seed 3,100,034, once its checker held `caller_missing` against the stored calls.

**How it showed.** A callee was sealed `caller_missing` 35 ms before its call came.

**Cause.** The callee's clock had been set back by 400 ms in two steps. For 3 s its offset was pulled back to the old one, by calls from before the steps that a late agent brought. Such samples are dropped only after
a leap of over a second, and 400 ms is more than the margin by which a caller must have reported past a call.

**Fix.** For 10 s after a jump, a span is taken to be as late, and a host's progress as early, as either the offset or the agent's own anchor makes it.

**Tried.** Doing so for progress alone left the seed failing. Dropping the samples was not tried: an anchor also jumps when cluster time does, and the samples are then right.

**Cost.** Verdicts on such a host's spans can wait as much longer as the step was. Its spans can still be dated by the old offset for those seconds.

**Test.** `a_call_from_before_a_small_step_rules_no_host_out_too_soon`.
