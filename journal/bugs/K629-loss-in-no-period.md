# K629: a restarted agent's loss in an outage was in no period

**Found by** seed 30700006, with `--exact`.

**Cause.** The new stream's counts came before any of its batches. With no batch to date it, the period ran from now to now.

**Fix.** It then begins where the stream's backlog does, or where the host's last batch ended.

**Tried.** The backlog's beginning alone changed nothing in the seed.

**Test.** `a_loss_that_a_stream_counts_before_its_first_batch_is_taken_lies_within_its_backlog`.
