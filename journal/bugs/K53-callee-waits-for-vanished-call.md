# K53: callees of a crashed agent's open calls got no trace for 15 minutes

**Found by** an independent tester (a model).

**How it showed.** An agent was killed with 20 calls open, and was back a second later. Their callees were sealed after 903 s.

**Cause.** An open span was announced to its joiner once, and nothing took that back. The callee waited unless the whole host had stalled.

**Fix.** Announcements lapse. A linker repeats them every 2 s of its host's time, and a span is given up at its deadline if the other side's host has
reported 4 s past the last one. It gets `caller_missing` or `callee_missing`.

**Tried.** Only thought through: a letter that withdraws a vanished span. It misses the spans that a flush dropped, and those that only a lost owner
knew of, and it needs a new kind of letter.

**Cost.** One stub every 2 s for each span that is open that long. Nodes of earlier releases do not repeat theirs, so during an upgrade the callees of
their long requests can be sealed apart, and are marked.

**Test.** `a_callee_waits_for_its_call_only_while_that_is_announced` and `an_open_call_is_announced_again_until_it_vanishes`. The tester's 20 callees
now have their traces 7 s after they end.
