# A25: an agent that had caught up was blamed for its backlog's wait

**Found by** the fault judge, in a simulated burst on full links.

**How it showed.** 310 traces said `agent_late` of an agent whose batches had come in time, and waited behind its late ones.

**Cause.** A backlog's cause went by its oldest batch.

**Fix.** It goes by the batches whose traces are near their deadlines. A backlog that has just ended is waited for until the host's progress has come.

**That fix was wrong at first.** It measured a batch's delay from its cut. An agent that cut 4.8 s behind its watermark, and shipped 1.2 s after that, passed for caught up, and a trace said `out_of_reach`.
The delay is now measured from the watermark.

**Tests.** `a_burst_that_fills_the_links_…` and `an_agent_that_returns_with_a_backlog_is_blamed_for_it_and_not_the_nodes`.
