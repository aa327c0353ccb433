# K448: traces said `out_of_reach` with every node sound

**Found by** an independent tester (a model), who also guessed the cause.

**How it showed.** Two agents returned from a cut of 45 s. In 3 of 5 runs, up to 20 traces of the cut's last seconds said that nodes were out of reach.

**Cause.** [An earlier mend](A25-agent-that-has-caught-up.md) stopped blaming an agent for batches that came in time and wait behind its backlog. The only other reason was `out_of_reach`.
Any host whose stored batches queued for their linker got it too, as in an overload.

**Fix.** Such a trace says `queued:HOST`. `out_of_reach` is left for hosts whose blobs cannot be read.

**Rejected.** Waiting for the queue would make those traces whole, but neither final nor marked within 10 s. Not built.

**Tests.** `no_node_is_out_of_reach_when_agents_return_from_a_long_cut` and `a_backlog_is_waited_for_only_if_it_is_awaited_and_its_holder_is_named`.
