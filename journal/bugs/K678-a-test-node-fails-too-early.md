# K678: a test's node failed before its first page

**Found by** `.ci/run`, once. `a_cluster_that_stays_away_is_an_error_and_not_an_end` never got its first page, and gave up after a minute.

**Cause.** Its node gave one good answer, to whoever asked first. A guess: another test asked a port that it had released, and that this node had got. A first try that timed out would do the same.

**Fix.** The node fails from the moment that the test has its first page. The assertions are unchanged.
