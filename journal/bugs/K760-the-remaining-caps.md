# K760: calls vanished at Kafka's and MongoDB's limits, and AMQP's gave a false success

**Found by** a developer (a model), by reading the caps that an auditor (a model) had found missing from [K461](K461-caps-and-failures-to-decode.md).

The tests are in `undecoded.rs`, and each failed before its fix. They use made-up captures: no real server was driven to these limits.

| Where | How it showed | Cause | Now | Test |
| --- | --- | --- | --- | --- |
| Kafka | Requests beyond 16,384 that await answers were only `unparsed_bytes` | The cap passed for bad bytes, just before the common cap, which counts | The connection is given up as any overfull one, with a loss | `kafka_requests_that_await_their_answers_have_spans_or_are_a_loss` |
| Kafka | So was a request that was cut off or too large, while another was open | K461 waits for a stray answer, and Kafka counted none | It does, so a loss is declared | `a_kafka_request_that_is_not_read_beside_an_open_one_is_a_loss_once_its_answer_shows` |
| Kafka, MongoDB | Such a request left no mark | It was taken for the rest of the open one, though both protocols give a message's length | Marks | `a_request_that_is_not_read_beside_an_open_one_leaves_marks_though_it_gets_no_answer` |
| Kafka | The messages of a fetch's response vanished if its start was cut off, or it passed 256 MiB | Only a response that had begun was known for a fetch's | The oldest request tells. Counted, with a loss | `the_messages_of_a_kafka_fetch_whose_start_is_not_read_are_a_loss` |
| PROXY | A request behind a header that was cut left no mark | Its answer showed the protocol, and was a stray | Marks | `a_call_behind_a_proxy_header_that_is_cut_leaves_marks` |
| AMQP | After a connection's 4,096th channel, a refused publish was `ok` | All channels were forgotten, and their publishes [numbered anew](K761-confirmations-on-an-old-channel.md) | The cap is gone | `many_amqp_channels_give_no_publish_anothers_confirmation` |

**Cost.** An AMQP connection can hold 65,536 channels, which count towards the connections' 40 MiB. A Kafka connection that was once overfull is not read again.
An unread response to a fetch declares a loss even if it was empty.

**Left.** MongoDB counts no stray answer, since a heartbeat's stream consists of them. So its unread request gives marks and no loss.
A connection's first request that no parser recognises, and whose answer one does, is only `unparsed_bytes` and a stray answer. That is by reading.
