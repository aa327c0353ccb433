# The known bugs of `f070e7d`, and how each was closed

A number is a line of that commit's `README.md`. Entries with an N were found after it. An entry is closed in one of three ways:
**right**, with a test that fails without the fix; **said**, where the records cannot give the answer and the answer now says so;
or **limit**, where two truths leave the same evidence.

## The cluster's history

| Entry | Fault | State | How, and what shows it |
| --- | --- | --- | --- |
| 77 | Disks rolled back together | limit | [A rollback of every copy and a pause leave the same disks](founding.md#what-stays). It is in the limits of `docs/reference/guarantees.md` |
| 78 | Emptied founders found a second cluster | right | [Founding takes an order](founding.md). `emptied_founders_with_their_first_files_found_nothing_while_cut_off`, `copied_files_found_a_cluster_only_by_an_order_and_never_a_second` |
| 79 | A foreign disk is served | right | `a_node_with_no_origin_on_another_clusters_disk_waits_while_no_founder_answers` |
| 80 | A backup lacks its last 3 s | right | [Backup is a command](backup.md). `a_backup_under_load_and_without_a_node_holds_every_final_trace_and_agents_and_cursors_go_on`, `.ci/checks/s3` |
| 84 | A restart beside a lost voter stops the cluster | right; limit after a reboot | [A high-water mark in memory](founding.md#a-restart-beside-a-lost-voter). `two_voters_of_three_go_on_after_their_processes_restart`, `a_lone_node_restarts_while_the_node_that_it_was_told_of_has_yet_to_start` |
| 85 | An upgrade from `5935a2f` needs a stop | changelog | That release cannot be changed. `.ci/checks/upgrade` holds that [the next upgrade needs no stop](rolling-upgrade.md) |
| 90 | An override removes a running node | right | `an_override_keeps_a_node_that_misses_some_calls`, `a_running_node_that_an_override_takes_for_dead_joins_again_by_itself` |
| 91 | A minority that cannot call the leader stays out | right | `a_node_that_cannot_call_the_leader_serves_through_another_and_can_restart` |
| N1 | Process 1 ignores SIGTERM | right | `a_node_that_is_process_1_ends_at_sigterm` |
| N32 | A node reads its file while `init` rewrites it | right | `init` replaces the file by a rename. `init_never_changes_a_file_under_its_reader`. The one failure was never repeated, so that this was its cause is a guess |

## An agent's runs

| Entry | Fault | State | How, and what shows it |
| --- | --- | --- | --- |
| 81 | A power loss or lost spool is not counted | limit | Counted up to the last sync; later spans leave no evidence, and lie in a gap. [Agents' runs](agent-runs.md) |
| 82 | A reverted agent loses spans uncounted | right; said where fingerprints are missing; limit with a restore | [Fingerprints](fingerprints.md). `they_are_counted_as_captured_if_the_agent_restarts_before_that_answer`, `each_span_of_every_copy_is_stored_once_…`. Where they are missing it is said, as `unverified_repeats` |
| 83 | Stored spans are counted as lost | right; said where fingerprints are missing | `no_span_of_a_copy_is_both_stored_and_counted`. Without them `unverified_repeats` is an upper bound: `copies_with_lost_answers_…` |
| Beside 82 | Spans that were in no batch at a snapshot are stored once for each copy | right; said | [They are looked for in the traces](suspects.md). `spans_that_were_in_no_batch_at_a_snapshot_are_stored_and_counted_once`, its three `also_if_…` with an overtaking, and `services_count_such_a_request_once`. Once those traces have expired, `the_ledger_says_how_many_it_may_count_twice_…`. All use a model of the agent |
| K4 | Spans are stored or counted twice after a write-off | right | [The same](suspects.md). `repeats_from_…_a_wide_write_off_double_nothing` doubled spans in 10 of 24 seeds before. It now gives up 146 to 253 spans there, against 54 to 90. [Scenarios A and B](#what-a-review-reopened) have tests of the books. `a_backlog_that_was_never_sent_outlasts_its_agents_restart_…`. [What stays](suspects.md#what-stays) takes further faults beside the write-off |
| 95 | A prompt agent is called silent | right | The status: `a_repeat_after_a_lost_checkpoint_…`. The reasons had [two other causes](seed-sweeps.md#the-nine) |
| 104 | A late agent shows as prompt | right | `a_watermark_from_the_future_says_nothing_of_how_far_a_host_has_come`, and every batch now has an anchor |
| 105 | A new host's first spans are misdated | right | `one_answer_dates_what_every_run_of_its_boot_has_cut` |
| N34 | Kills of an agent leave spans uncounted | right | The ring opens first. The script passed 12 of 12 runs, six at a time on ten cores. On a starved machine 4 of 12 failed, against 6 of 6. [Figures](agent-runs.md#kills-n34) |

## Completeness

| Entry | Fault | State | How, and what shows it |
| --- | --- | --- | --- |
| 92 | Uncounted and unusual losses pass as complete | limit | A declared loss lowers the confidence (`a_request_in_a_lossy_batch_is_as_sure_as_…`). [Unnoticed losses and hosts before their first contact](coverage.md#two-truths-with-the-same-evidence) leave no evidence |
| 94 | Restarts leave a sure request without a call | right; limit | Right where the call left first (`a_request_that_is_short_of_a_call_is_not_sure_…`). Where an open rival fits better and then vanishes, [two truths leave the same records](matcher-ties.md#two-truths-with-the-same-evidence) |
| 96 | A call after a restart passes for background work | right | A declared run shows the briefest restart, and its aftermath lasts as long as such calls are known to be delayed. `restarts.rs` in `link` |
| 97 | A silent host passes as unmonitored | right | `a_silent_host_that_is_put_behind_a_proven_address_is_not_missed`, `a_host_that_is_silent_for_minutes_is_not_missed_behind_a_virtual_ip`. A silent host that takes up new work is [a limit](coverage.md#two-truths-with-the-same-evidence) |
| 98 | Whole traces are marked | said | Such a trace says that it is unknown, at half its confidence, and declared ranges spare it. Right for a new virtual IP (`the_first_calls_to_a_partly_monitored_address_are_complete`) |
| 99 | A reason names an agent that died later | right | Checkpoints keep how far each host came. `a_new_process_does_not_doubt_a_host_that_died_later_than_the_call` |
| 100 | `caller_missing` denies a call through a NAT | said | It says `peer_unproven`. `a_call_through_a_nat_before_its_hosts_first_contact_is_not_denied` |
| 101 | Two hosts claim one address | right | `nor_is_that_of_one_that_is_silent_for_minutes`. After an hour of silence a host is forgotten |
| 106 | A clock is set back within a file | said | Right for an excursion (`a_clock_that_is_far_off_for_some_seconds_spoils_no_others`). Repeated seconds with no other side [cannot be sorted](coverage.md#two-truths-with-the-same-evidence), and are marked |
| Seeds | Nine of 5,000 seeds fail | right; limit; open | [Traced](seed-sweeps.md#the-nine). One cause is left, the limit under 94. 1000002, 1700111, 1700216, 1700539, 1701221 and the missing mark of 1700263 have scenes that fail without their mends; for 401805 see 93. **Open:** [two of the last 2,237](seed-sweeps.md#the-last-sweeps), dates across a stepped clock, and the status after a leap. None has a `known_issue_` test, and the final code was not swept |
| N2 | A stalled connection parts traces | right | A view judges nothing until every seat has sent its stubs again. `moves.rs` in `assemble` stalls a link |
| N6 | A trace behind a silent agent is rated exact | right | `a_trace_is_in_doubt_where_a_side_is_unknown_and_surely_not_exact_where_one_is_missing` |

## Waiting

| Entry | Fault | State | How, and what shows it |
| --- | --- | --- | --- |
| 86 | Memory grows in a catch-up | right; open | Late work is admitted by credit: `a_cut_five_times_as_long_takes_no_more_memory`. Real nodes took [at most 1.23 times their steady memory](present-first.md#a-cut-of-25-minutes) after 25 minutes. A catch-up still holds about three times the usual spans: `known_issue_catching_up_holds_no_more_spans_than_usual` |
| 87 | Packs and names are never freed | right | A lost checkpoint is replaced after 10 minutes: `a_lost_checkpoint_is_replaced_with_no_order_…`. [Names are freed by a restart](freeing-names.md), in turns. Three real nodes did so once. The choice of the moment has a test: `nodes_whose_tables_fill_together_start_again_a_minute_apart` |
| 88 | In an overload a trace is neither final nor marked | said | Part of every 10 s goes first, and answers about the rest say that they are partial. `every_status_owns_up_to_the_traces_that_an_overload_has_deferred`. [The design](present-first.md) |
| 89 | The lag omits spans that are linked again | right | The lag counts every unlinked batch with an unsealed span. `present::while_a_node_is_lost_in_the_drain` |
| 102 | Two restarts in an outage part traces | right | `an_agent_that_restarts_twice_while_agents_are_cut_off_has_its_backlog_joined` |
| 103 | A short cut parts traces | right | Late traces wait for hosts that are about to return. `agents_that_return_from_ten_seconds_within_three_leave_traces_whole` |
| N3 | The present waits behind the backlog | right | An express lane links the present. `present::after_a_cut_of_all_agents`. [Agents ship it ahead](shipping-ahead.md): `ahead::new_requests_are_in_time_…` |
| N4 | One slow agent reads as the cluster's lag | right | The lag leaves out what an agent has yet to ship. `one_slow_agent_is_not_the_clusters_lag` |
| N5 | A hot process or slow node delays others | right | Spans that queue for a matcher are joined at once, and waiting no longer counts as busy. `a_hot_host_holds_no_deadline_while_its_step_lasts`, `a_slow_node_across_zones_is_set_aside`. A route that had just grown longer [kept a slow node seated](skipping.md#a-slow-node-that-kept-its-seat): `a_slow_node_is_set_aside_soon_after_the_routes_have_grown_longer` |

## Parents

| Entry | Fault | State | How, and what shows it |
| --- | --- | --- | --- |
| 93 | A request is sure without its optional call | said; open | A call with no taker [detains and doubts](matcher-ties.md#calls-with-no-taker) the requests around it, in every engine. `a_request_that_pauses_after_its_call_among_others_is_not_sure_without_it`. One also waits [while its call is still held](bugs/sure-request-without-its-held-call.md). The row's five conditions, cold starts and lost parallel calls are [calibrated in four bands](matcher-claims.md#calibration-by-band): `missing_calls.rs`. **Open:** [unprompted parallel calls and hedges](matcher-claims.md#not-solved), and two scenes leave only 74% of requests sure |
| 107 | Under 90% at 500 requests at once | right with probes; said | `the_loops_of_a_saturated_process_are_right_and_sure`. From timing, [the flow](matcher-flow.md) passes 90% on a loop of 12 and a fan-out to 50. No matcher can on like calls or a call before a wait: `twins.rs`. On a loop of 40 and slow reactions, [an oracle with the true model gets under 30%](matcher-pauses.md#an-oracle-for-rows-107-and-118), which is no proof. They are flagged |
| 108 | Late calls pass for background work | right or said; limit; open | `late_calls_are_linked_after_the_first_few`, and with probes from the first. [At any lag](matcher-echo.md#calls-at-any-lag-108): `calls_that_come_minutes_or_hundreds_of_responses_late_are_linked`, `far_calls_that_cannot_be_linked_are_no_sure_background_work`. The first calls, and those of steady periodic requests, [have twins](matcher-ties.md#two-truths-with-the-same-evidence). If only some requests call, [doubt grows with the evidence](matcher-echo.md#odds-in-place-of-a-threshold): `echoes.rs`. **Open:** it comes at 12 to 16 nats where 6 to 10 would do, and its calibration on a mix of jobs and late calls is not shown |
| 109 | A right event loop is flagged | limit | [Two truths leave the same times](matcher-flow.md#what-timing-cannot-tell) |
| 110 | The flag misses bad seconds | right or said; limit | `bursts_of_requests_with_parallel_calls_are_flagged`, `not_even_the_first_long_requests_are_sure_without_their_calls`, `the_calls_of_long_requests_that_are_mostly_open_are_no_sure_background_work`. [Calls between pauses](matcher-pauses.md) are doubted, and only some are linked. A flag that never errs is ruled out by 109's two truths |
| 111 | Requests adopt background calls | right; limit | `background_calls_to_a_callee_of_the_requests_are_left_alone`, with probes and from timing, and `nineteen_in_twenty_of_them_are_left_alone_on_any_seed`. [Sixty new runs left 96 to 100% alone](matcher-echo.md#adopted-background-calls-111-and-polls-118). At 1 request a second one run left 92%, and at 400 a second 93 to 96%. A call just after an arrival has a twin, and so has [a process that only waits and is never idle](matcher-ties.md#two-truths-with-the-same-evidence) |
| 112 | A job that waits for a lock is adopted | limit | [Two truths leave the same times](matcher-flow.md#what-timing-cannot-tell) |
| 113 | Rare late calls are not linked | right | [Ties](matcher-ties.md). `rare_late_calls_are_linked_beside_a_job_that_calls_far_more_often` |
| 116 | Timers pass for late calls | right; limit | `a_ping_after_idle_seconds_costs_requests_no_confidence`. For the first few pings, and a flush, [two truths leave the same times](matcher-flow.md#what-timing-cannot-tell) |
| 117 | An overloaded pool loses links | right | [A waiter was forgotten at each pause](matcher-ties.md#the-pool). `an_overloaded_pool_keeps_nine_links_in_ten_through_long_pauses` |
| 118 | Loops on one connection, and polling | right; said | `requests_that_poll_for_a_minute_keep_their_calls` with probes, and `they_keep_them_from_the_start` from timing. On two loops [no matcher can expect 90%](matcher-echo.md#two-loops-on-one-connection-118): `two_loops_on_one_connection_fit_other_truths` sums over every truth and gets 88%. This one got 74% and said 88% when last measured, which is no limit, and is flagged. Polls get 64 to 99% in their first minute |
| N7 | Lone calls of a cold process are sure | said | They say `parent_not_found`. `no_call_of_a_short_capture_of_a_saturated_process_passes_for_background_work` |
| N8 | Traces are rated too high | open | On eight recordings that were neither fitted nor tuned on, every run with evidence is within 9.1 points, and a starved Express within 5.6 from timing alone. **Open:** from timing alone, a shop that keeps up is 12 to 15 points too low, and one on two cores is off by 11 to 22. `known_issue_requests_that_are_never_read_are_rated_within_ten_points`. The old 16 and 26 with `catalog` killed came from a hole in the truth. [Figures](matcher-ratings.md#trust-and-confidence) |
| N33 | Requests adopt a queue's jobs | right | `the_jobs_that_requests_put_in_a_queue_are_not_their_late_calls` |

## Packets in place of sockets

| Entry | Fault | State | How, and what shows it |
| --- | --- | --- | --- |
| 133 | Calls to dead machines are lost or misdated | right with probes; said without | [Probes](probes.md) show the attempt. `a_client_gives_up_behind_a_dead_gateway`, `a_containers_neighbour_is_dead`, `a_request_that_shows_only_in_an_icmp_error_has_a_span`, `an_attempt_that_shows_only_in_an_icmp_error_has_its_true_start_in_a_loss` |
| 135 | A stray copy on a bridge loses a span | right | `a_stray_copy_that_is_reset_leaves_the_servers_spans_alone` |
| 136 | A virtual IP into the host's namespace | right | `a_server_whose_address_shows_on_requests_only_has_its_answers`, `a_pod_calls_its_host_through_a_virtual_address` |
| 137 | Old translated connections | right | `an_old_connection_that_is_translated_within_its_host_has_its_answers`, `a_host_that_only_forwards_has_no_span_for_a_pools_call_after_the_servers_close` |
| 139 | False outcomes behind source NAT | right | `so_has_one_behind_its_hosts_source_nat`, `an_attempt_that_is_answered_after_its_client_has_left_has_failed` |
| 140 | A call that is given up takes the late answer | right or said; limit | `a_call_that_was_given_up_in_a_cut_does_not_take_the_late_answer`, `a_large_request_that_was_read_late_has_no_outcome_if_its_client_has_left`, `large_requests_to_a_frozen_callee`. On a channel that stays open: `a_stream_that_was_cancelled_in_a_cut_does_not_take_the_late_answer`, `calls_are_cancelled_while_their_channel_is_cut`. A client that [gives up and tells nobody](probes.md#what-no-observer-can-tell) is a limit |
| 141 | A large request that wants no answer fails | limit | [It makes the same system calls as one that gives up](probes.md#what-no-observer-can-tell) |
| N9 | A NodePort hides failures | right | `a_node_port_has_one_span`, also without probes |
| N10 | An ingress in the host's network | right | `an_ingress_in_the_hosts_network_keeps_its_calls`, also without probes |
| N11 | Unix sockets | right with probes; said without | `a_unix_hop_is_traced_or_missed_openly` |
| N12 | A socket that is bound to a device | right | `sockets_are_bound_to_a_device`, also without probes |

## Unread traffic

| Entry | Fault | State | How, and what shows it |
| --- | --- | --- | --- |
| 114 | A request is sure without its unread call | right where [TLS is read](inside-tls.md); else said | [Marks are tied to inputs](matcher-ties.md#unread-calls). `a_method_that_is_never_idle_and_makes_unreadable_calls_is_not_sure`, `requests_are_sure_without_their_unread_calls_for_three_seconds_at_most`. Those seconds have a twin in an exporter |
| 115 | Whole traces are unsure beside unread calls | right | `a_method_that_is_asked_for_beside_one_with_unreadable_calls_stays_sure`, `a_method_that_seldom_makes_an_unread_call_is_sure_where_it_made_none` |
| 121 | A failed handshake gives no span | right | The client has a failed call with its reason. `a_failed_handshake_is_a_failed_call_with_its_reason` |
| 122 | Errors in TLS keep the all-clear | right where [TLS is read](inside-tls.md); else said | Calls that an unread service leaves out withhold the all-clear. `hidden_errors_of_a_usual_size_get_no_all_clear`, `a_rare_routes_errors_behind_tls_get_no_all_clear`. An error with the usual size, time and calls is a limit |
| 123 | A change of size passes for failure | right where [TLS is read](inside-tls.md); else said | Sizes alone withhold the all-clear and accuse nobody. `a_new_field_behind_tls_accuses_nobody` |
| 131 | False spans on old TLS connections; guessed owners | right where [TLS is read](inside-tls.md), else limit; right with probes, said without | `reading_begins_between_calls_and_gives_none_twice`, and the old connections of `.ci/checks/tls`. Unread, even overlaps have a twin with the same records: [unread-traffic.md](unread-traffic.md). Owners: `refused_attempts_go_to_their_own_copy`, `a_refused_call_is_in_its_trace_or_missed_openly` |
| 132 | Tickets and certificates are misread | right where [TLS is read](inside-tls.md); else limit | `tickets_are_no_response`. Unread, each has a twin with the same records: [unread-traffic.md](unread-traffic.md) |
| 138 | Goodbyes are misread | right; says so | `a_databases_last_word_is_no_call_if_the_close_is_slow`. A connection's first request of two bytes leaves a mark, and later ones are calls: `requests_of_two_bytes_are_calls_once_one_has_proved_to_be_no_goodbye` |
| N13 | An unanswered message starts the next call | right | `mysqls_close_of_a_statement_starts_no_call_inside_tls`, `any_other_message_that_gets_no_answer_is_learned_from_its_first_time` |
| N14 | A heartbeat passes for a slow query | right | MongoDB is read. `mongodbs_heartbeat_is_no_call_and_a_tailing_cursor_waits` |
| N15 | A frozen consumer or broker gets the all-clear | right | Deliveries and sends are spans, which stay open. `amqp_messages_are_open_until_they_are_settled`, `a_send_to_a_frozen_broker_stays_open_unless_it_asks_for_no_answer` |
| N16 | An expired certificate "refuses connections" | right | The failed handshakes are calls. `a_failed_handshake_is_a_failed_call_with_its_reason` |
| N17 | MongoDB turns into MySQL | right | A parser must prove itself. `a_chance_match_changes_no_protocol_for_good` |

## Parsers and names

| Entry | Fault | State | How, and what shows it |
| --- | --- | --- | --- |
| 130 | A user's name appears in a route | limit | A lone user `walrus` and a route `/walrus` make the same traffic: [unread-traffic.md](unread-traffic.md) |
| 134 | A path spelled like gRPC's is kept whole | right; limit | The body or the response settles a claim: `a_path_that_is_spelled_and_typed_as_a_method_is_no_name_if_another_server_answers`. A request that is gRPC's in every byte is a method's. `a_stream_that_is_left_has_no_outcome_if_its_deadline_went_unseen` |
| N18 | A Java argument becomes the service's name | right | Each runtime's command line is read by its own grammar, up to what it runs and no further. `no_secret_becomes_a_name_whatever_its_spelling_and_place`; [service-names.md](service-names.md) |
| In CI | A new connection whose ends speak at once goes unread | right; in HTTP/2, said past 12 MiB of plain text | [It passed for a chance match](unread-traffic.md#a-chance-match). `ends_that_speak_at_once_from_their_first_call_on_are_no_chance_match`, `a_burst_whose_plain_text_is_megabytes_ahead_of_its_packets_is_read`, `streams_whose_plain_text_is_lost_leave_a_mark_though_others_are_open` |
| In review | Without probes, a trace lacks its DNS query | said | [At a cost that is not measured](unread-traffic.md#a-query-of-nobodys). `a_query_of_nobodys_is_declared_for_the_requests_that_were_open` |
| In review | A library with no uprobes leaves no mark | said | `a_library_with_no_uprobes_in_a_probed_process_gives_turns_or_marks` |
| N19 | gRPC-Web's failures are successes | right | `a_grpc_code_is_found_outside_http2s_trailers`, `graphql_is_named_by_its_operation_and_fails_by_its_errors` |
| N20 | Redis calls vanish after `SUBSCRIBE` | right | `a_subscribers_commands_are_calls_and_its_messages_are_not`, `a_connection_that_stops_being_read_is_marked_when_its_client_speaks` |
| N21 | MySQL's query attributes hide the verb | right | `a_querys_attributes_do_not_hide_it` |
| N22 | A file's order outranks its times | right | Files are read by time. `capture/tests/files/order.rs` |
| N23 | PROXY headers, launchers and `DEALLOCATE` | right | `a_proxy_header_may_come_after_the_greeting`, `launchers_builds_and_releases_give_way_to_the_app`, `a_prepared_statement_keeps_its_name_while_others_come_and_go` |
| N24 | Names on Kubernetes | right | A pod is known by the UID in its cgroup, and its namespace is part of its names. `a_pod_is_known_under_either_cgroup_driver_and_keeps_its_namespace`, `every_length_of_a_deployments_name_gives_one_service_through_a_rollout` |

## Blame and pages

| Entry | Fault | State | How, and what shows it |
| --- | --- | --- | --- |
| 119 | A caller's own errors are charged to its callee | said | A breaker leaves the same records, so the verdict hedges and names both. `errors_before_the_call_to_a_callee_that_fails_often_have_both_as_rivals`; [one-verdict.md](one-verdict.md) |
| 120 | A machine that is short of CPU | said | Hedged whenever most other services slow down at all. `a_process_that_starves_while_others_hardly_slow_is_not_named_surely`. If they do not, only a host's own wait for cores could tell, and agents do not report it |
| 124 | Stalls keep the all-clear | right | Pauses are counted from their traces. `two_separate_stalls_get_no_all_clear` |
| 125 | One caller's bad queries name the database | limit | A lost table leaves the same records; the verdict hedges and names both. `a_database_that_fails_one_caller_alone_has_it_as_a_rival` |
| 126 | A new job's heavy queries name the database | said | Nobody is accused, and the headline names the new route. `a_new_entrys_heavy_queries_name_nobody_unless_it_takes_anothers_users` |
| 127 | A scanner withholds the all-clear | limit | An expired certificate leaves the same records; the headline gives both. `a_scanner_that_began_before_a_dip_accuses_nobody_and_is_allowed_for` |
| 128 | A healthy mixed route is called slow | said | `a_short_history_does_not_make_a_route_with_cache_misses_slow` |
| 129 | A store's lost files are charged to its caller | said | While other requests survive the same rejection, the confidence is halved. `a_few_lost_files_among_many_harmless_rejections_do_not_name_the_caller` |
| N25 | A slow statement is charged to the network | right | `a_statement_that_takes_as_long_as_a_retransmission_is_the_databases` |
| N26 | A healthy worker is named for PHP's failures | right | Blame no longer leaps to a service that no request is seen to reach. `a_proxy_is_not_sure_to_be_at_fault_for_what_it_passes_on_unseen` |
| N27 | Failures are put on an unharmed cache | right | `a_callee_of_other_routes_does_not_explain_a_routes_own_errors`, `usual_errors_stay_with_a_service_whose_database_slows_down`. [At full size](full-size.md) 99.98% of failures were put where they can have begun, in one run |
| N28 | Pages disagree or mislead | right | `agreement.test.js`, and additions to `health`, `large` and `trace.test.js` |
| N29 | Jaeger's v3 routes and exports | right | `v3_warns_of_an_incomplete_trace_and_refuses_what_it_would_ignore`. `shares` is not stored, and the reference now says so |

## Checks

| Entry | Fault | State | How, and what shows it |
| --- | --- | --- | --- |
| N30 | Checks that pass what they find | right | [Every fault run is judged in full](strict-checks.md), a missing figure fails, and so does a probe that the verifier refuses |
| N31 | A checker's false miscounts | right | The script counted a root with `caller_apart` as a request. A second model checked the correction. The script is not part of the project |

## What a review reopened

The list was called closed on its authors' evidence, and work on speed began. A model that had written none of it then read the closures, and found that several went too far.
The review should have come first. It ran nothing. Tests have since reproduced A to D, and [they are mended](suspects.md#beside-a-present-that-goes-ahead).

| | Scenario | Where |
| --- | --- | --- |
| A | A write-off passes over the batches that overtook a backlog, and their spans are sealed again | `give_up_batches` in `books/book.rs` |
| B | A second write-off forgets the first one's period while the agent is away, and its repeat is stored again | `books/suspects.rs` |
| C | A reverted agent with a large backlog begins a new stream before its run is seen to fork, and the spans in its memory are stored twice | `agent/src/shipper.rs` |
| D | A second long cut during an overtaking leaves a period of loss in the status, though the backlog arrives whole | `books/ahead.rs` |
| E | A skip of the express lane parts a late call from its request. [Reproduced and mended](parted-calls.md). **Open:** a change of the host's owner parts them too | `linking/detached.rs` |

**The caps on confidence that kept the fault judge quiet are gone.** A request now [waits for a call that could be its own, or takes its share](matcher-claims.md).
The judge still objects to a missing call only above 0.99, where users read 0.9 as sure. It should judge the matcher's misses by calibration.
