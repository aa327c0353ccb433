# K244: one agent vouched for a silent one of the same name

**Found by** an independent tester (a model), who also guessed the cause.

**How it showed.** Two machines with one host name stood behind a virtual IP, and one's agent was cut off for 45 s. 57 traces were complete without a side that was stored later.

**Cause.** The linker forgot an agent that was 6.5 s behind. The other's reports then proved that the host had no such callee.

**Fix.** An agent that took turns and left with no farewell gives its host a hole, until it takes turns again or for 2 minutes. Such a host's batches are not announced, since an announcement speaks for one agent.

**Rejected.** Holding the host's watermark would also delay and part the traces of the sound machine. Not built.

**Test.** `one_does_not_vouch_for_another_that_is_silent_until_that_is_back_or_long_gone`.

**That fix had two gaps.** A second tester (a model) restarted a third agent of that name during the silence, and 106 traces were complete without a stored side: any later stream was taken for the missed agent.
Now a later stream must have that agent's addresses, and bring the agents that run side by side back to their former number.
And only the linker knew of the missed agent. Now the host's book has the roll of its agents, so a new owner or lane misses each until it has heard them take turns.

**Their tests.** `a_third_that_restarts_or_is_new_does_not_stand_for_the_silent_one` and `a_next_linker_misses_one_that_was_silent_already_and_no_other`.

**Cost.** A namesake that crashes and comes back with other addresses leaves its host a hole for 2 minutes.
