# A reverted agent's spans vanished if its clock had been ahead

**Found by** an independent tester (a model), on the code with the first fixes.

**How it showed.** After a revert to a snapshot, 405 of 1,040 acknowledged spans were lost, uncounted.

**Cause.** Until its first answer an agent cuts by its host's clock. That cut stayed the stream's latest, so no new batch looked later (see K30).

**Fix.** Cuts that lay in the future are kept apart, and count only for the batches up to the last of them.

**Tried.** Clamping such a cut to its arrival would make its own repeat look like a revert.

**Cost.** None.

**Test.** `a_reverted_agent_is_noticed_though_its_clock_was_ahead_at_its_start`.
