# K121: a full disk, no cluster and two restarts lost spans uncounted

**Found by** an independent tester (a model).

**How it showed.** 4,000 spans waited in memory. After a second kill the ledger had 1,000 of 5,000, and none dropped.

**Cause.** The tally took dropped spans for accounted while their count was only in memory.

**Fix.** After a failed write, only spans that were acknowledged and drops that a node has answered for are accounted.

**Test.** `a_count_that_could_be_neither_written_nor_sent_outlasts_more_crashes`.

**Cost.** With a full disk, a crash between a node's answer and the next batch counts those drops twice.
