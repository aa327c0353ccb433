# K61: a backlog was dated by its host's newest clock

**Found by** an independent tester (a model), on `5935a2f`.

**How it showed.** After a clock was put right in an outage, over 330 overdue traces were complete, and about 505 were dated 60 s ahead.

**Cause.** Only a step's newest anchor was kept.

**Fix.** The linker reports each jump with the ordinal at which it came (`FormerClock`), and sealing uses the offset for each span's ordinal.

**Tests.** `a_jump_of_the_anchor_within_a_step_leaves_the_former_clock_behind`, `a_backlog_is_dated_by_the_clock_that_timed_it`.

**Cost and limits.** At first every jump of the anchor counted, also where the agent's reckoning of cluster time had moved and its own clock had not. On seed 400033, 12 complete traces then came up to 10.1 s after their roots. Now the watermark must jump too, so steps of under a second are not told apart. Joining and the waits for absent sides still use the present offset.
