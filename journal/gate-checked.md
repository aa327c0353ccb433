# The agent's and the verdicts' known bugs, checked whole

**Problem.** The fixes for two parts of the known bugs of `0bafb08d` were in, but each had been tried by itself. The testers' scripts had never been run together, and no fresh seeds had followed the last fixes.
The machine had a load average of 50 to 150 throughout.

## The testers' scripts

On `297947ff`, each once.

| Scripts | Right | The rest |
| --- | --- | --- |
| The 26 of the bugs that lose data or are surely wrong | 26, and 26 with `--control` | All 26 show on `0bafb08d`, and are right again on `b12b20e6` |
| The other 269 | 263 | Below |
| 4 that need a program older than `0bafb08d` | | Not run |

| Script | Result |
| --- | --- |
| Two of `ledger/` | They found no checkpoint to lose, since checkpoints are now compressed. **Two more passed without losing any.** A copy that looks inside the compressed parts is right in all four |
| `storage/shortened-retention-keeps-old-traces.py` | It shows, as its workload's incident keeps slow traces. A copy with no incident is right |
| `record/stuck-cluster-fires-no-alert` | Its fault no longer stops the cluster, so it judges nothing |
| `grey/fleet-size` | Ten times the hosts cost 4.0 times as much. It measures only cost |
| `sites/memory-cap-turns-a-storm-into-a-crash-loop.py` | 14 kills, 7 of them over 45 s after the overload (K952) |

So the scripts showed no wrong answer. All of the following came from fresh seeds and from a healthy run of the mixed stack.

## Wrong answers that were still there

| Found by | Wrong | Cause | Fix |
| --- | --- | --- | --- |
| The healthy mixed stack | "100% of the requests to audit process mail.sent fail". Trees showed each such message as given up | A span with a request, no answer and no outcome counted as given up, and a consumer of Kafka, NATS or a Redis list answers nothing. `0bafb08d` did that too, unnoticed, since a share of 100% cannot rise. A new consumer's first ends are now unproven, so it rose from 97.9% | A message owes no answer. No scripted or drawn message had had a size |
| Scene 2201739 | A healthy caller got a sure incident | The control for a failed call took the callee's edge with most fatal calls, which was another caller's. That one had long retried its way past the callee, so it was taken to fail by itself | A failed call starts at its own edge. A caller that is named so is hedged while its failures go with the callee's |
| Scene 2100792 | A healthy callee had surely "stopped serving" | Two callers broke in one second. Only the accused's other calls were asked whether they went on, and it had none | One of the two must have other calls, and neither's may be missing. A scripted scene with no other calls went from sure to hedged |
| Scene 2200605 | An incident ended as no longer seen while 10% of a rare route's connections were refused | The rest was just beyond chance at 21 of 23 looks, and the end was taken at the next, where it was not | Its culprit's figures must not have been raised for 22 s |
| Conversation 7024969, 1 of 40,000 | A false span that was proven | A first request looked like TLS. The next reader had not seen its answer, and so not that the client's next message trailed it | The connection is out of step after such a hand-over, until it pauses |

## Late ends (K264)

They had been put down to a second fault that leaves the records of an open breaker. In seeds 7383 and 2101776 the cause was another. The incident was dated by whole steps, 8 or 9 s late, and later looks skip from that date to the present.
So the step with its first harm passed for the lead-up to the other service's slowness, and the mended culprit stayed accused. Those looks now leave out the step before such a date. That shift also brought scene 2100792 to light.

Seed 2100199 stays. Its culprit always fails 0.4% of its requests, and by chance failed 0.1% before the incident. A faint rest leaves the same records, so the incident ends only after five minutes.

| 2,000 scenes from seed | Build | Sure and wrong | Calm during harm | Early ends | Late ends | Healthy and calm | Sure during harm |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 2100000 | Before | 0 | 0 | 0 | 2 of 1,747 | 17,900 of 17,952 | 58.6% |
| 2100000, not fresh | With the step left out | 1 incident | 0 | 0 | 1 | The same | 58.6% |
| 2200000 | And the fix for 2100792 | 1 incident | 0 | 1 | 4 of 1,718 | 18,647 of 18,720 | 55.5% |
| 2300000 | All fixes | 0 | 0 | 0 | 2 of 1,749 | 17,972 of 18,000 | 58.5% |

The drawn test forbids late ends too, so it fails on every such range, and was left so. The list of bugs allows 2%. One clean range proves little, since the two before it each had a new wrong culprit.

## Unknown protocols

| Seeds | Calls | With a true span | Also proven | With no span, doubt or mark | False, proven and unmarked |
| --- | --- | --- | --- | --- | --- |
| 7000000..7040000, before the fix | 1,729,567 | 83.4% | 38.8% | 0 | 1 |
| 7100000..7140000, after it | 1,734,423 | 83.3% | 38.6% | 0 | 0 |

**"On a new connection with no loss nothing is unproven" holds only for protocols that are read.** For the rest it [cannot hold beside the table above](unproven-spans.md#early-pushes): 19% of a new server's first 61 plain calls are unproven.
It also fails by chance after a server's first 32 turns, towards doubt: 21 of 3,720,000 plain calls were unproven or only marked, and one seed of about 16,000 had a doubt in its 46th turn. Those were not traced.
In the mixed stack it costs the ends of 40 of 590 requests to a Java server, whose TLS is not read.

## The shop and the mixed stack

The shop's 48 runs, live and without probes, on `297947ff` with seed 4401: 42 of 42 first names were right, where `0bafb08d` had 40, and the six healthy runs were calm.
**11 were hedged, against 3.** The aim was at most 7. Six of the 11 are services that fail before they call, which is the [fallback's](proofs.md#the-fallback) cost.
Their recordings gave the same counts on a build with all the fixes above, and the mixed stack's traces then gave the all-clear.

| Complete, in one healthy run each with probes | `0bafb08d` | `297947ff` |
| --- | --- | --- |
| The mixed stack's requests | 3,815 of 3,815 | 3,768 of 3,768 |
| All its traces; after the first 15 s | 98.6%; 100% | 98.6%; 100% |
| The shop's traces; in the last 20 s | 99.8%; 100% | 99.3%; 100% |

In [ten more runs of each](unproven-spans.md#the-shops-complete-traces) the shop had 99.5 and 99.4%.

## A test for each id

Each was found in the tree and held against its entry, by reading. No fix was taken out again to see its test fail.

| Ids | Test |
| --- | --- |
| K401, WB24; K402 | `a_close_that_may_be_a_half_close_is_an_unproven_failure`; `a_close_behind_an_unread_request_is_an_unproven_failure` |
| K731; K815 | `a_dropped_answer_on_a_socket_out_of_view_is_no_proven_hang_and_expires`; `a_call_whose_answer_the_probes_have_lost_is_no_hang` |
| A53; WB9; A58 | `a_client_of_a_unix_socket_is_a_blind_spot_unless_that_only_takes_logs`; `udp_that_is_answered_is_a_blind_spot_of_both_ends_and_other_udp_of_neither`; `so_is_a_host_whose_neighbour_is_silent_though_no_look_finds_the_attempt` |
| K743; K744 | `only_a_servers_reset_of_an_idle_connection_hides_a_later_write`; `a_guess_is_in_doubt_beside_a_rare_second_caller` |
| L11; WB7; WB8 | `a_silent_host_is_noted_on_a_request_that_passes_for_a_users`; `a_clashing_agent_that_has_only_greeted_is_noted_behind_a_virtual_ip`; `a_host_that_is_silent_for_minutes_is_noted_behind_an_address_that_never_led_to_an_agent` |
| U7; U8 | `an_own_error_is_no_surer_than_its_request_is_of_its_calls`; `an_endpoint_that_two_services_read_from_is_contested`, `no_call_of_a_launcher_is_surely_that_of_the_service_that_it_became` |
| A75, WB27 | `drawn_words_never_leave_and_their_names_stay_apart` |
| K761; K794; K795; K797 | `a_refused_publish_on_an_old_busy_channel_is_not_surely_ok`; `a_first_write_behind_a_certificate_has_its_own_record`; `a_request_behind_a_cut_write_is_unproven_until_its_connection_pauses`; `an_exhaust_cursor_that_fails_later_is_no_success` |
| WB23 | `calls_that_overlap_on_an_old_tls_connection_give_no_proven_span`, `such_a_call_is_unproven_and_one_behind_a_true_ticket_is_not` |
| U10 | `a_message_for_several_recipients_on_an_old_connection_may_be_lmtps`, `an_answer_in_tls_that_goes_on_after_a_silence_leaves_a_mark_and_its_servers_ends_are_unproven`, `a_record_is_unproven_if_its_consumers_position_is_not_known` |
| K911; K912; K913; K914 | `plain_calls_after_one_record_of_tls_have_spans`; `a_header_that_is_written_by_itself_hides_no_call`; `a_subscribers_acknowledgements_are_no_calls`; `no_request_is_sure_without_its_call` |
| K915; K916; K917 | `so_is_any_wrapping_that_is_not_known_and_no_routers_chatter`; `a_fault_that_comes_with_status_200_fails_its_call`; `an_app_on_a_java_server_is_named_for_its_instance` |
| K918; K919; K920 | `an_operation_in_a_header_is_part_of_the_name_and_a_long_poll_is_a_wait`; `a_query_behind_its_settings_has_its_own_name_and_shape`; `an_ids_header_or_parameter_is_taken_as_it_is_copied_or_refused` |
| K921; K922; K923 | `a_push_in_a_transaction_has_the_outcome_of_its_result`; `a_service_gets_sighup`; `.ci/checks/kernels` |
| K924; K925 | `an_agent_follows_only_its_own_pods_and_lists_them_again_when_its_place_is_lost`; `no_request_is_surely_of_the_process_that_only_handed_its_socket_over` |
| K931; K932 | `first_failures_are_as_right_as_on_one_node_while_hosts_move`; `a_callee_that_has_ended_is_not_missing_because_its_matcher_still_lists_it_as_open` |
| K933; K934 | `a_few_bursts_among_many_requests_get_none_and_as_many_scattered_failures_do`, `only_the_harmed_service_may_have_one_and_it_must`; `a_request_with_more_calls_than_its_kind_has_shown_is_not_cleared_of_a_loss` |
| K935; K936 | `a_machine_that_has_gone_hides_no_request_and_stops_mattering_by_itself`; `an_agent_whose_shipment_waits_for_a_node_holds_the_horizon_and_is_not_given_up` |
| K937; K938 | `a_connection_that_was_proven_before_a_newcomers_first_contact_waits_for_its_backlog`; `a_backup_goes_into_a_locked_bucket_that_first_asks_it_to_slow_down` |
| K720; K722; K752 | `a_troubled_callee_is_not_surely_given_its_callers_own_failures`; `retries_that_all_requests_make_surely_explain_no_slow_instance`; `a_caller_whose_breaker_opens_after_five_failures_gets_none` |
| U3 | `an_app_that_faces_users_is_not_surely_blamed_for_time_that_may_be_their_transfer`, `of_two_failing_owners_of_an_address_the_busier_does_not_surely_get_all` |
| K263; K723; K753 | `a_rare_routes_failures_withhold_the_all_clear_though_chance_explains_them`; `a_fifth_of_a_fault_keeps_its_incident_beside_another`; `that_of_a_retried_callee_goes_on_when_an_unawaited_one_hangs` |
| U4; U5; U6 | `an_instance_that_goes_on_refusing_users_withholds_it_and_a_restart_does_not`; `those_beyond_four_are_told_as_one_for_as_long_as_they_last`; `it_is_not_over_while_under_a_tenth_of_an_outage_goes_on` |
| K813; K814; K816 | `a_call_that_outlived_its_failed_request_is_kept_as_long_as_that_and_no_other_is`; `a_consumer_whose_sender_was_thinned_may_lack_parts`; `a_slowdown_after_a_hiccup_keeps_its_slow_traces` |
| K421; K672; K730 | `one_missing_batch_is_a_hole_even_if_its_agent_declares_no_coverage`; `so_is_one_that_waits_for_a_response_to_claim_it`; `gaps_are_dated_by_the_answer_of_an_earlier_start_that_has_left_no_spool` |
| K811; K812; U12 | `no_loss_is_forgotten_misdated_or_overstated_however_many_follow`; `what_a_batch_declares_lost_is_kept_in_cluster_time`; only the fault tests' judge, which no longer excuses that half second |
| K305; K666; K726 | `every_start_of_a_version_is_a_release_or_at_least_a_possible_one`; `a_roll_back_that_ends_the_outage_of_a_short_lived_version_is_listed`; `a_comparison_finds_the_route_that_changed_or_says_that_it_did_not_test_it` |
| K428, U13 | `an_id_is_denied_only_for_a_time_whose_every_span_had_the_nodes_key` |
| A31; U17; U18 | `spans_that_were_in_no_batch_at_a_snapshot_are_stored_and_counted_once`; `two_lanes_that_seal_at_once_give_their_traces_different_ids`; `a_write_counts_by_its_checksum_in_the_etag_or_else_by_the_objects_size` |
| A29; K728; K771 | `a_leap_of_the_clocks_is_not_counted_as_the_agents_lag`; `a_services_instances_count_as_many_requests_as_its_routes_while_it_refuses`; `the_ledgers_counters_show_no_increase_at_a_restore` |
| U19; U20 | `the_requests_that_a_lost_node_left_uncounted_are_within_the_declared_bound`; `a_cursor_that_goes_back_does_not_say_which_cluster_was_restored` |
| K941; K942; K943 | `a_cache_that_has_long_been_dead_explains_no_failing_instances`; `a_sample_takes_nothing_from_a_time_of_which_only_failed_traces_are_left`; `every_look_up_takes_the_id_of_a_traceparent` |
| K944; K945; K946 | `a_comparison_of_failures_names_the_callee_that_rejects_their_calls_and_no_cache_that_misses`; `a_long_slowdown_states_the_baseline_that_it_is_held_against`; `a_label_that_every_request_passes_through_changes_no_figure` |

A31 keeps [two cases](bugs/A31-copies-share-span-ids.md) that were found by reading and had no test then. The nine wrong answers of the screens and their five smaller faults each have a test in Chromium, most of them in `live.test.js`.
