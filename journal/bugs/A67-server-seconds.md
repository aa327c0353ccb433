# A67: an edge's `server_seconds` held the network's time

**Found by** a model, among the limits that the manual admitted.

**How it showed.** A callee that took 5 ms behind a slow network had 80 ms in `traces_service_graph_request_server_seconds`. Grafana shows that as the server's own time.

**Cause.** Roll-ups had a server's durations by route, and not by caller.

**Fix.** Each segment also tallies the callee's side of each pair of services. The client's figures go on as `_client_seconds`, which is their usual name.
The server's histogram begins as a copy of the client's, so no counter falls. It parts from it once the upgrade is finished, so old and new nodes agree until then.

**Not chosen.** A new kind of fact, which the previous release could not read. The tally is an `Answers` at a client's site: that release merges it, and passes it over in answers.

**Tests.** `an_edges_server_seconds_are_the_servers`, and `the_metrics_agree_with_the_export_under_drawn_faults`.

**Cost.** Two look-ups for each joined call as a segment is made, a cell for each pair of services in it, and 17 more series for each edge.

**What is left.** An edge has its client's times until one of its calls has been joined. With no agent at the callee, that is for good.
