# K34: a request that was claimed twice was never sealed

**Found by** an independent tester (a model), on `5935a2f`.

**How it showed.** 4 to 12 of 13,500 spans stayed pending, in 4 of 6 runs.

**Cause.** A tree kept the first piece from each home, which could be the empty answer to the second claim.

**Fix.** The piece with spans wins.

**Tests.** `a_fragment_that_is_claimed_twice_gives_its_spans_whichever_answer_comes_first`.
