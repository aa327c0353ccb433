# A46: a connection's thread passed for its request's

**Found by** the check of probes against packets, on Netty with a slow callee.

**Cause.** Each connection has a thread there. A request that got its connection back seemed to keep its thread, which counted twice and fed itself.

**Fix.** Such pairs no longer teach the flow, and chance is each thread's own share of the outputs. It is `8e39abee` of the [held-back line](../held-back.md).

**Test.** `threads_that_belong_to_connections_cost_the_flow_nothing`.

**Left.** The search's hints are unchanged, and a real Netty was not run again.
