# K625: with no fault, namesakes' long requests said `calls_missing`

**Found by** an independent tester (a model), who also guessed the cause.

**How it showed.** Two prompt agents ran under one name, and 55 of 60 requests of 2 s were marked.

**Cause.** The linker held each batch's coverage against the batch before it, which was the other agent's. So it found a restart or missing batches at nearly every turn.

**Fix.** While agents take turns, each batch is held against its own agent's last. A run's first is still held against the host's, which shows a restart.

**Test.** `agents_that_take_turns_leave_uncovered_only_the_batches_that_one_lacks`.

**What the false marks had hidden.** In seed 50700016, three unanswered calls to a silent namesake's address passed as unobserved, since that is also their own host's. An agent is now expected there.
