# Small faults of the agent, from a tester's leads

**Found by** an independent tester (a model), most by reading the code.

**How it showed.** Each is in the table, with its cause and its fix.

| Lead | Result | Test |
| --- | --- | --- |
| A late timer made one slow connect into several, already "timed out" | The wait for the next SYN allows for an eighth more | `an_attempt_whose_syns_come_late_on_a_coarse_timer_is_one_attempt` |
| `UNSUBSCRIBE a b` has two replies, so a pipeline's later calls got each other's outcomes | One reply is awaited for each channel | `an_unsubscribe_has_a_reply_for_each_channel` |
| `h2c` anywhere in a 101, as in a WebSocket's key, began HTTP/2 | Only the `Upgrade` header counts | `a_websockets_key_does_not_pass_for_an_upgrade_to_http2` |
| RESP 3 answers `UNSUBSCRIBE` with a push, so later replies were shifted | That push is its answer | `the_push_that_answers_an_unsubscribe_shifts_no_later_reply` |
| A container's oldest process was its lowest id | Start times are compared | None |
| The agent would not start on a read-only disk | It spools in memory, and counts a write error | "a read-only disk" in `capture/checks/live.py` |
| A stop on a full disk said that lost spans stay in the spool | It says how many are lost | `batches_that_a_disk_missed_are_written_once_it_works_again` checks the count |
| A compressed MySQL connection gives no spans | Not changed: it is counted as `unparsed_bytes` | |
| A TLS goodbye after the server's close might be a failed call | It is not. But a small request that passed for one was in no count, and is now `unparsed_bytes` | `a_goodbye_after_the_servers_close_is_no_call`, `a_request_that_passes_for_a_goodbye_is_counted` |
| A bare health check of port 3306 might be a failed call | It is not, unless it waits 0.6 s for a greeting or the server closes first without one, as for a real client | `a_bare_health_check_of_mysql_is_no_call_however_it_ends` |
