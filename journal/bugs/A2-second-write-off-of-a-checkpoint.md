# A2: a second write-off still stored spans twice

**Found by** an independent tester (a model), whose script still showed it after [the first mend](../suspects.md#beside-a-present-that-goes-ahead).

**How it showed.** An agent's answer was lost, and it was cut off. Packs and checkpoints were written off, and 70 s later the checkpoints again. Its repeat then stored 5 of 100 spans twice.

**Cause.** The book kept each write-off's period, but in the checkpoint that the second one gave up. A book that is rebuilt looked only a minute back.

**Fix.** Such a book doubts every batch that may have been sent before that minute. It reads the traces that began by the batch's cut and were committed since, so about a minute's worth however long the agent was away.

**Test.** `a_repeat_doubles_nothing_though_its_agent_was_away_for_two_write_offs`.

**Left.** If some of those traces are gone, the spans that are not found are stored and count as `possible_copies`.
