# K44: the override said "Done." while the node waited

**Found by** an independent tester (a model).

**How it showed.** A restored lone node kept asking for the same command.

**Cause.** It waited for a second founder, and the override did not end that.

**Fix.** An override ends the wait for founders, and answers only once a leader serves.

**Test.** `an_override_ends_the_wait_for_founders`.

**Cost and limits.** The command waits up to 15 s.
