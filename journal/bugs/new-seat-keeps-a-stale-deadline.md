# A new seat gave up a long request's callee at once

**Found by** the simulated test of a ten-minute request, when raising the feature level added one entry to the log and so
changed its schedule. The callee became a trace of its own with a false `agent_silent`, and the request was `sealed_apart`.

**Cause.** A stub that arrives past its deadline gets a new one. A new seat has no horizon until it has heard all the
others, so no deadline seemed past, and a callee that had waited 100 s for its open call kept its first. The first horizon
then passed it, before the caller's new owner had announced the call again.

**Fix.** Until a seat has a horizon, it compares deadlines with the present.

**Test.** `a_ten_minute_request_outlives_every_node_and_does_not_pin_the_ingest_log`, unchanged.

**Cost.** After an outage, a span whose other side never comes may wait until the backlog is linked, if it reached a seat
before that seat's first horizon.
