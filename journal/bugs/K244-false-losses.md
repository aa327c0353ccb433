# K244: two agents under one name showed losses that never were

**Found by** an independent tester (a model).

**How it showed.** With every span stored, `losses` covered 39 of 44 s, and the fleet got no all-clear.

**Cause.** Each change of stream was taken for a restart, and namesakes change it with nearly every batch.

**Fix.** The time between a stream's last batch and a new stream's first is a loss only for as long as the old stream has not gone on through it. Streams that were left are kept for two minutes.

**Test.** `two_agents_under_one_name_lose_only_the_time_in_which_one_restarts`.

**Cost.** A checkpoint has one more tagged field. A node that goes back to `1cf00ac1` forgets the periods of the last two minutes' restarts; their gaps stay.
