# K461 and K407: every cap and failure to decode, held against two rules

**Found by** a developer (a model), by reading every parser. Three cases were leads of independent testers (models).

The rules: **`ok` means that a whole answer was read and said so,** and **a call that is not recorded is counted, and its trace is not complete.**

## What broke them

Each test failed before its fix. They are in `undecoded.rs`, unless another file is named.

| Where | What happened | Now | Test |
| --- | --- | --- | --- |
| Any parser | An answer that had begun stayed `ok` with no end, when its connection was evicted or given up, a packet was lost or the agent stopped | No outcome | `an_answer_whose_end_was_not_seen_is_no_success` |
| Databases, GraphQL | An answer that its client left halfway was `ok`. So was a MySQL login that was left at a change of plugin | No outcome | `an_answer_that_is_left_before_it_tells_its_outcome_has_none` |
| Any that pipelines | Calls behind a cut vanished, if one before them was open | Their answers declare a loss | `a_call_that_is_pipelined_behind_a_cut_is_a_loss_once_its_answer_shows` |
| Kafka, AMQP, NATS, Redis | Messages behind a cut or a failure to decode were only `unparsed_bytes` | Counted, with a loss | `messages_behind_a_cut_are_a_loss` |
| HTTP/1 (K407) | A head that was cut, or passed 64 KiB or 256 headers, was `ok` whatever became of its body | Its status, but no outcome | `a_response_whose_head_is_cut_is_a_success_only_if_it_has_no_body` |
| HTTP/1 (K407) | A cut body that ends with its connection was `ok`, though that was reset | It fails | `a_cut_body_that_ends_with_its_connection_fails_if_that_is_reset` |
| FastCGI | Cut headers gave 200 or a failure. Headers of over 64 KiB failed, and so did every GraphQL answer in Brotli | No outcome | `a_fastcgi_response_that_cannot_be_read_neither_fails_nor_succeeds` |
| MySQL | A cut hid the flag that more results follow | No outcome | `a_mysql_result_whose_flags_are_cut_off_may_not_be_the_last` |
| NATS | A reply whose status was cut off was `ok` | No outcome | `a_nats_reply_whose_status_is_cut_off_is_no_success` |
| memcached, MongoDB | The end of a run of quiet gets undid a failure in it. An old server's `$err` was `ok` | They fail | `a_failure_stands_though_it_is_not_the_last_word_or_has_an_old_form` |
| Redis | Pipelined pops beyond 2,048 gave no `process` | Counted, with a loss | `the_messages_of_a_long_pipeline_of_pops_have_spans_or_are_counted` |
| Redis | Nor did a pop inside `MULTI` | It does | `a_pop_inside_a_transaction_gives_its_messages` in `queues.rs` |
| Kafka | Records of aborted transactions had `process` spans | They have none | `the_records_of_an_aborted_kafka_transaction_are_nobodys_work` there |
| AMQP | A connection's 4,096th consumer cleared all its channels, with their confirmations | Only consumers are learned again | `many_amqp_consumers_cost_no_channel_its_confirmations` |
| DNS | A refusal with no question was not read, so its query timed out | It is `rejected` | `a_refusal_that_repeats_no_question_answers_its_query` in `lookups.rs` |

A second pass, over the caps that this one had left out, found [six more](K760-the-remaining-caps.md), and [one that is open](K761-confirmations-on-an-old-channel.md).

## What held

| Where | Cap or failure | Result |
| --- | --- | --- |
| All | 16,384 open calls; 40 MiB of connections | `evicted_connections`, with a loss |
| All | A call of over 15 minutes; a response that loses its framing | No outcome |
| All | A request that cannot be parsed, or a head of over 64 KiB, with no call open | Marks |
| All | The budgets of names; 8 KiB of SQL; prepared statements; 2 KiB of values | A plainer name, or less evidence |
| HTTP/2 | A block of over 64 KiB, a cut or malformed one, 2,048 entries of HPACK | `unknown`, and no outcome unless the status was read |
| gRPC-Web, Connect | A last frame of over 8 KiB, or a packed one | No outcome |
| GraphQL | 16 MiB unpacked, another packing, a hole | No outcome |
| PostgreSQL | An error of over 8 KiB | It fails. Only the last message gives a success |
| MySQL | Compression | Opaque calls |
| MongoDB | 1 MiB of a reply, or one that cannot be unpacked | No outcome, unless it is a cursor's |
| MongoDB | 4,096 tailing cursors | One `getMore` of each is not known to wait |
| Redis, Kafka | 8,192 open sends; a batch of over 500 records | `unrecorded_messages`, with a loss |
| Kafka | 1 MiB unpacked, or a batch that cannot be unpacked | Spans by its count, with no values |
| Kafka | 16,384 positions | Records before a consumer's offset can have a `process` once |
| Kafka | `TxnOffsetCommit`, `AddPartitionsToTxn` and administrative requests | No outcome |
| AMQP, NATS | 2,048 open messages | No outcome |
| AMQP | 1 KiB of arguments; 16 KiB of properties | A mark; a key without ids |
| NATS | 8,192 inboxes with a prefix of their own | An older one's request has no end |
| SMTP | A cut line | Its code is in its first bytes |
| DNS | 8,192 open queries | `evicted_connections`, with a loss |
| TLS, unknown | Any, also the tables of tickets, web servers and servers that greet | Never `ok` |
| Kafka, MongoDB, PostgreSQL, AMQP | The largest message: 256 MiB, 48 MB, 1 GiB and a frame of 128 MiB | A request gives marks, and an answer no outcome: `a_message_that_is_larger_than_its_protocol_allows_is_no_success_and_leaves_a_sign` |
| Kafka | 8,192 topics, at which all names are forgotten | Spans and outcomes stay. A topic that goes by its id lacks its name until the next metadata or commit: `more_kafka_topics_than_are_remembered_cost_only_names` |
| AMQP, NATS | 256 unconfirmed sends | An older one keeps its lack of an outcome |
| Redis, HTTP/1, text protocols | A command's name of 64 bytes, a method of 20, a line of 64 KiB | As any request or response that cannot be parsed |
| MySQL | A payload of 16 MiB | It goes on in the next packet, and is read so |
| Inside TLS | 16 MiB of waiting text | Only its sizes are kept, so it is read as a cut |

## The mechanism

One gate, `Findings::take_finished`, takes the success from any call that has no end, and only a parser that has framed the whole answer gives an end with a success.
A type for "a whole answer" was weighed and not built: each parser would make its values itself, so it would have caught none of the cases above.

**A fault of this fix (K585).** An independent tester (a model) found that a route between NATS servers counted lost messages for its own operations. Only a connection that has carried a client's message does now:
`a_route_between_nats_servers_loses_no_message`.

**Cost.** A capture whose snap length cuts HTTP/1's heads has statuses and failures, but no successes. Taking the client's next request for proof was not built:
it would hold only within 250 ms, so busy connections would have outcomes and idle ones none.

**Left.** A client that leaves a flowing HTTP body keeps the outcome of its status, on purpose: that is how a stream ends. A request that cannot be parsed gives marks, which lower a trace's confidence and declare no loss.
A DNS query that a snap length cuts within its name is only `unparsed_bytes`. The Kafka and DNS cases were not tried on real servers.
