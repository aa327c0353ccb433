# A belated batch showed a prompt agent as 20 s late

**Found by** the checker's new test of agents' states, in seed 205.

**How it showed.** One status had a prompt agent as `late`, just after a node woke from a pause of 20 s. That agent had lost its disk at the start of the pause.

**Cause.** A host's watermark was that of the last batch to be committed, which can be of an earlier stream.

**Fix.** It never falls, and is never ahead of the batch's commit.

**Test.** `a_belated_batch_of_an_earlier_stream_does_not_set_the_watermark_back`.
