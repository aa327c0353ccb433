# Small faults of the agent, from a tester's leads

**Found by** an independent tester (a model), most by reading the code.

**How it showed.** Each is in the table, with its cause and its fix.

| Lead | Result | Test |
| --- | --- | --- |
| A late timer made one slow connect into several, already "timed out" | The wait for the next SYN allows for an eighth more | `an_attempt_whose_syns_come_late_on_a_coarse_timer_is_one_attempt` |
| `UNSUBSCRIBE a b` has two replies, so a pipeline's later calls got each other's outcomes | One reply is awaited for each channel | `an_unsubscribe_has_a_reply_for_each_channel` |
| `h2c` anywhere in a 101, as in a WebSocket's key, began HTTP/2 | Only the `Upgrade` header counts | `a_websockets_key_does_not_pass_for_an_upgrade_to_http2` |
| RESP 3 answers `UNSUBSCRIBE` with a push, so later replies were shifted | That push is its answer | `the_push_that_answers_an_unsubscribe_shifts_no_later_reply` |
| A container's oldest process was its lowest id | Start times are compared. Process 30,001 names a container that also has a younger 401 | None |
| The agent would not start on a read-only disk | It spools in memory, and counts a write error | "a read-only disk" in `capture/checks/live.py` |
| A stop on a full disk said that lost spans stay in the spool | It says how many are lost | `batches_that_a_disk_missed_are_written_once_it_works_again` checks the count |
| A compressed MySQL connection gives no spans | Not changed. Its queries are opaque `TCP` calls: 45 of 45 plain ones, and 4 of 20 that compress to random bytes. The rest is `unparsed_bytes` | |
| A TLS goodbye after the server's close might be a failed call | It is not. But a small request that passed for one was in no count, and is now `unparsed_bytes` | `a_goodbye_after_the_servers_close_is_no_call`, `a_request_that_passes_for_a_goodbye_is_counted` |
| A bare health check of port 3306 might be a failed call | It is not, unless it waits 0.6 s for a greeting or the server closes first without one, as for a real client | `a_bare_health_check_of_mysql_is_no_call_however_it_ends` |

## What the tester had not tried

Each was run on the real programs, and none showed a fault.

| Lead | Result |
| --- | --- |
| Connects with `tcp_syn_linear_timeouts=0` | 10 attempts of 36 s gave 10 spans, each within 0.4 s of that |
| Memory under heavy load, and with a failing disk and no cluster | A flood of Redis calls for 40 s peaks at 170 MiB with a full disk and 164 MiB with a hung one. Pipelines of 1,000 peak at 175 MiB |
| A hung disk | It had been [a bug](hung-spool.md) |
| Tunnels | VXLAN on both ports and a TUN device: 20 of 20 calls at each end, and once each in a file of all interfaces. The kernel at hand has no Geneve, GRE, ERSPAN or IP in IP, which only made-up captures test |
| Real gRPC | `capture/checks/protocols.py` holds grpcio's calls against tshark. A call that is [given up in a cut](given-up-in-a-cut.md) stays wrong |
| Route rules | 15 paths under 8 rules kept every value out of their names. Six malformed rules were refused, and `{x:[0-9]+}` passes for `{x}` |
| Reduced capabilities | Under six sets all 20 spans came, and the agent named what it lacked. Without `CAP_NET_RAW` it stops |
| A damaged spool | One changed byte cost one batch, 100 of 1,000 spans, as `malformed`. An unknown format stops the agent, which names the file |
| A name or time past its limit | A file of records with one is refused at its line, before the shipper, whose own tests cover the drop. A name of 1,024 bytes is stored |
| A node that is silent, refuses, redirects or answers nonsense | In 20 starts beside one, all spans were stored within 1.6 s. Neither the redirect's target nor the environment's proxy was called |

## Leads on the probes and protocols

| Lead | Result |
| --- | --- |
| A library that is cut short might end the agent | [Mended](K650-a-library-that-is-cut-short.md) |
| The S3 client might never leave a frozen store | [Mended](K233-frozen-api-server.md) |
| At 2,000 brief Unix connections a second, 41 of 70,000 answered calls had no outcome | None of 40,000 at about 1,900 a second, since [K223](K223-a-descriptor-is-not-its-socket.md) and [K230](K230-closed-unix-connections.md) |
| `sendfile` on a Unix socket; a forked child that closes an inherited connection | 40 of 40 calls each are `ok` at both ends |
| MongoDB's `bulkWrite` tells its errors after its cursor | It fails. `stores.rs` tests that |
| A FastCGI script of 400 ms had a span of 791 ms, after nginx had closed | Not repeated: 20 such calls took 400 to 408 ms |
| Go's `conn.File()` on a Unix socket, with either copy closed first; PM2's cluster mode on one | 1,000 of 1,000 calls each are `ok` at both ends |
| Ruby's fibers that yield in an SNI callback | The server lived with up to four parked inside `SSL_accept` and resumed out of order. 600 of 600 calls were read |
| Calls after a response under the JDK's server and Puma got no `caused_by` | 580 of 585 and 716 of 726 now go to a request of their route, and none to another. The other 5 and 10 pass for sure background work, which was not traced. One run each, on starved cores |
| Request ids from headers | 60 of 60, under six names, found just their trace. None was stored as text |
| Complete traces lacked spans after a pause of 3 s | Repeated: [K762 and K763](K762-after-dropped-packets.md) |
| The kernel's own TLS | Not tried. The kernel at hand lists no such module |
