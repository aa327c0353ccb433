# K113: a call on a closed connection left no span

**Found by** an independent tester (a model).

**How it showed.** PostgreSQL restarted under ten idle sessions. None of the ten failed queries had a span.

**Cause.** The server's FIN ended the reading of both directions.

**Fix.** The client's side is read on. What it begins fails with 65004 at the next report or at the connection's end,
and has no server span.

In TLS any request of up to 80 bytes still passed for a goodbye, so 0 of 5 `BEGIN`s had a span. A server cannot have
closed because of a message that it never got. So after its close, or a reset that acknowledges nothing, only the sizes
of known goodbyes pass for one.

**Test.** `a_call_on_a_connection_that_the_callee_has_closed_fails` and
`a_short_request_on_a_connection_that_the_server_has_left_is_a_call`.

**Cost.** A half-closed connection keeps its parser's state.

**Left, and not taken.** Failing each call at its first packet would make two calls of a PostgreSQL request in two
packets. A write after a reset sends nothing, so no capture can see it. In TLS a request of just a goodbye's size, such as
MySQL's ping, has the same packets as the goodbye, and is counted as `unparsed_bytes`.
