# K61: a backlog was dated by its host's newest clock

**Found by** an independent tester (a model), on `5935a2f`.

**How it showed.** After a clock was put right in an outage, over 330 overdue traces were complete, and about 505 were dated 60 s ahead.

**Cause.** Only a step's newest anchor was kept.

**Fix.** The host's book notes each jump with the ordinal at which it came (`FormerClock`), and sealing uses the offset for each span's ordinal.

At first the linker noted them, and only its own seat knew. A tester saw by reading that no checkpoint had them: a next owner would misdate long requests' spans from before the jump, and so would a seat that had
handed the host over before it. Now checkpoints keep them until those spans are sealed, and every seat is told.

**Tests.** `a_next_owner_tells_of_a_former_clock_once_the_batches_of_the_jump_are_gone`, `a_backlog_is_dated_by_the_clock_that_timed_it`.

**Cost and limits.** At first every jump of the anchor counted, also where the agent's reckoning of cluster time had moved and its own clock had not. On seed 400033, 12 complete traces then came up to 10.1 s after their roots. Now the watermark must jump too, so steps of under a second are not told apart. Joining and the waits for absent sides still use the present offset.
