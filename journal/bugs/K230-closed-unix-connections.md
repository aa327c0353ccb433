# K230: closed Unix connections pushed out live ones

**Found by** an independent tester (a model).

**How it showed.** After a minute of 1,000 brief Unix connections a second, a resting gRPC connection had been evicted, and its failures no longer showed.

**Cause.** A server's end was tied to its connection by the client's inode, which is gone once the client closes. So the
server's close gave no event, and the connection stayed for three hours.

**Fix.** The probes remember the client's inode by the addresses of both `struct sock`s, which last as long as either end.

**Test.** `a_server_is_seen_to_read_and_close_after_its_unix_client_has_left`.

**Cost.** One more look-up in a map for each event of a Unix socket.

**Left.** A connection whose two processes both end with no `close` and no last read still stays.

**A fault of the first fix.** A peer with no inode passed for one that had gone, but it has none before it is accepted either. So 61 of 110 timeouts at a frozen server were stored as
its closes. The kernel's own flag tells now: `a_server_that_has_not_accepted_a_unix_connection_has_not_closed_it`.
