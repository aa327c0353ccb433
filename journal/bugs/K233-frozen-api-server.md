# K233: a frozen Kubernetes API server was never left

**Found by** an independent tester (a model).

**How it showed.** Behind a TCP balancer, no new connection was made in 150 s.

**Cause.** In HTTP/2 a time limit ends only the stream.

**Fix.** The client speaks HTTP/1.1, where it ends the connection. So does the OTLP export over HTTP.

**Test.** `only_http1_is_offered_so_that_a_time_limit_ends_the_connection`.

**Cost.** An agent holds a connection for each of its two watches. A watch that freezes is left when its 5 to 11 minutes are up.

**Elsewhere.** The S3 client offered HTTP/2 too, and now does not: `only_http1_is_offered_so_that_a_time_limit_leaves_a_frozen_store`. Nor do agents and commands, to a proxy before the nodes.
