# A silent agent's open call was called missing

**Found by** the fault simulation, seed 3,300,138.

**How it showed.** An agent was cut off for 8.5 s. A callee said `caller_missing` of a call that was open in its last batch, and was stored 2 s later.

**Cause.** Not the clock's step that the seed also has. After 6.5 s of silence a linker lets go of all that it holds. It dropped the open spans and moved its progress to the watermark, though the youngest had never been announced.
Any other round that drops open spans did the same for one step. The flush's progress also counted as a sign of life, so a dead agent was `agent_late` for 3.6 s, and callees of its announced calls waited until they were `late`.

**Fix.** A flush announces the open spans, and they are told to new views until the agent is back. Other rounds hold their progress at the earliest span that they dropped unannounced. Seats are not told of a flush's progress.

**Cost.** Calls of the last 0.7 s before a silence wait for their deadline.

**Test.** `progress_passes_no_open_call_that_was_let_go_unannounced`, which was seen to fail first, and `what_a_linker_lets_go_of_a_silent_agent_is_no_sign_of_life`.
