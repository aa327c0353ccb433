# K507: a namesake that had stopped passed for unmonitored

**Found by** an independent tester (a model), who also found the cause.

**How it showed.** One of two agents under a name restarted cleanly, and its new run reached no node for 25 s. Over 100 complete and sure traces lacked a stored side, and their other parts denied stored calls.

**Cause.** Only an agent that left with no farewell was missed. And a call at the host's own address never asked for [that hole](K244-namesake-vouches-for-a-silent-one.md).

**Fix.** One that stops leaves the hole too, until its next run takes turns or for 2 minutes, as a stopped host does. A call at the host's address within it says `agent_silent`.

**Test.** `one_that_has_stopped_is_missed_until_its_next_run_or_for_two_minutes`.
