# K49: large Jaeger searches stalled ingest

**Found by** an independent tester (a model), on `5935a2f`.

**How it showed.** With four readers of 76 MB answers on each of three nodes, acknowledgements took up to 4.3 s and nodes lost their seats.

**Cause.** Answers were converted and encoded on the node's own async threads, for about a second without a yield.

**Fix.** Every reading route runs on a pool of its own, in one layer of the router, so no route can forget. It is not the pool of queries' tasks, whose 4 s deadlines would pass behind an encoding.

**Cost.** One more thread for each core, and a hop between threads for each request.

**Test.** `a_route_that_computes_leaves_the_nodes_threads_free`, which uses a barrier and no clock.
