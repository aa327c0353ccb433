# After an agent's restart, users' calls passed for background work

**Found by** an independent tester (a model). `3f57805` has it too.

**How it showed.** A service that works for 0.2 s and then calls had its agent restarted 20 times. Calls whose requests had begun in a gap were roots of complete traces at 0.99 or more: 22 of 71, and 28 of 76.

**Cause.** A lone call of a class that the matcher hardly knows is taken for background work, and nothing asked whether the capture had just had a gap. Why the class counts as hardly known after only some restarts was not traced.

**Fix.** For 3 s after a pause or a clean stop, a lone call says `parent_not_found`, unless calls of that service and method have been background work at other times. The tester's script then gave 0 of 95, 89 and 61.

**Tried.** Only thought through. Asking the model what is background work would trust what these very calls teach it. Doubting every lone call would mark each timer's trace after each restart.

**Cost.** A timer that the host's linker has not yet seen is marked once if it fires then.

**Test.** `a_call_just_after_a_gap_is_background_work_only_if_its_like_has_been`, seen to fail first.

**Left.** A call that comes later than 3 s, and a kill whose gap is under 0.9 s: `known_issue_a_call_just_after_a_brief_kill_is_no_background_work`.
