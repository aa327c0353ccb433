# K401, K404 and K405: probes missed the ends of connections

**Found by** an independent tester (a model).

**How it showed.** All are on sockets that have no packets in view.

| Id | Case | Result |
| --- | --- | --- |
| K401 | nginx calls Node by HTTP/1.0 on a pod's loopback | No request of the app ended. With quick answers, 98% of traces were complete and sure with one span of three |
| K404 | A PHP-FPM worker behind a Unix socket is killed | All 189 crashes were nginx's `timeout` |
| K405 | nginx gives up on PHP-FPM behind a Unix socket | None of 66 slow requests was in a trace a minute later |

**Cause.** A `shutdown` gave no event, and the `close` after it changes no state. The read that found the end did give one, but its number was one
beyond the FIN's, so the stream waited for another byte. A read that failed gave none. Nor did a Unix server's close once its client had gone.

**Fix.** A hidden TCP socket's `shutdown` is reported as its FIN. A FIN that a read has taken is left out of all numbers. A read that fails with `ECONNRESET` is an end.
The fix of K230 reports the server's close, which mends K405.

**Tests.** `a_shutdown_on_a_containers_loopback_is_seen_at_both_ends_with_its_fins_number`, `a_read_that_finds_its_connection_reset_is_an_end`,
`a_server_is_seen_to_read_and_close_after_its_unix_client_has_left`.

**Left.** On such a socket a reset is stored as a close, 65004.
