# A clock's step passed for a pause of its agent

**Found by** the fault simulation, seed 3,300,169.

**How it showed.** An agent restarted within one batch's time, on a clock that was 2 s earlier. Two callees whose calls it lost said `agent_silent`, where the same restart without a step gives `agent_dropped`.

**Cause.** Whether an agent had run on was judged by its raw watermarks, so every step was a pause. And the period of the batch's loss began at the earlier clock's watermark, which left it empty after a step back.

**Fix.** Both allow for the jump of the anchor.

**Cost.** None seen.

**Test.** `a_clocks_step_is_no_pause_and_hides_no_loss`, which was seen to fail first.
