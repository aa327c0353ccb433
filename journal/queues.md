# Following a request through a queue

## The problem

On [the mixed stack](../examples/mixed/README.md), with sends and deliveries already parsed, 52% of a request's calls were in its tree under a useful name, and none of 344 messages had its consumer.
Three links were missing: a send to its request, a send to its `process`, and a consumer's call to its `process`. Timing gives neither the first nor the last.
A producer's thread sends many requests' messages at once, after their responses. A consumer is given hundreds at once, and mostly never says when it has done with one.

## Decisions

The options that were dropped were weighed on paper, except where a figure is given.

| Question | Chosen | Dropped |
| --- | --- | --- |
| Kafka's unit | A record, up to 500 in a batch | A batch, as [before](more-protocols.md). It can have only one parent. With no limit, a log pipeline would give a span for each line |
| Where the two sides meet | At query time, by an index of keys | In the assembler. A message may wait for days, and a final trace never changes |
| A send's request | A shared value overrules the matcher, after it has decided. An ended request holds its values for 2 s more, for sends alone | Marking the send as observed. That hands the whole process to the flow engine for the sake of one class of calls |
| A send with no such value | The record's own timestamp, which the producer takes in the request's thread | Dating the span by it, as `start_lag_us` would. The flow engine would then get a message 20 ms out of order |
| The end of a `process` | The agent holds the span, and stretches it over its calls | The commit, which comes every 5 s. The next fetch, which librdkafka and Java's client send at once. Leaving it without length, which makes each call a trace of its own |
| Its start | The delivery. `start_lag_us` says when the work began | The first call. A span that waits in the consumer's buffer must be listed as open meanwhile, or a stuck handler shows nothing |
| A call with no shared value | By order, with one habit for each method: whether it opens a message | Stretching every pending message over it, for the matcher to choose. A span's end is the matcher's anchor, so a wrong stretch would decide the link |
| Redis's streams | A key from the entry's fields | The entry's id. `XADD` in a transaction, which is what redis-py's pipelines are, ends before its id is known |
| Like bodies | Paired in turn for each consumer. AMQP's ids are part of the key | The nearest send before, which is wrong for all of a backlog |
| A Redis key as a topic | Dictionary words only | As for topics, whose first part may be any word. A key can be a user's name as a whole |

## What each step gained

| On the mixed stack | Calls in their tree | Under a useful name | Messages |
| --- | --- | --- | --- |
| Before | 63.8% | 52.4% | 0 of 344 |
| Keys followed, and consumers' calls placed | 70.9% | 59.6% | 117 of 468 |
| Kafka's key without its topic | 100% | 88.3% | 424 of 424 |
| Reading inside TLS | 100% | 100% | 432 of 432 |

The stack and the code have one author, and its handlers pass ids on. Where a Kafka record holds none, its timestamp places 43% at 1,000 a second, since several requests share each millisecond.
That case was not measured without timestamps, or at a lower rate. Nor was anything without probes.

## What went wrong

- **A key with the topic in it found nothing.** The first live run followed RabbitMQ, and none of 117 Kafka messages. The consumer fetched by topic id, and had asked for the name before its agent started;
  it asks again only after five minutes. The batch's timestamp now stands for the topic, and the names are compared at query time. A commit gives the name meanwhile: it pairs a name with the offset that a nameless topic has come to.
- **A span that ended with its last call's last packet lost a fifth of its calls.** Probes date a call by its write and its read, which lie outside the packets' times.
- **Polls passed for late calls of the message before them,** or for calls whose parent was lost. They keep exact step with the work.
- **Messages that waited for a stuck handler ended behind the watermark,** once enough had timed out to change the consumer's habit. A test that checks the watermark at every cut found it.
- **A batch's header could claim 500 records and hold none,** at 150 KB of spans. The fuzzer found it at once. After the fix 1.1 million inputs found nothing.

## Three gaps, closed later

| Gap | Chosen | Dropped, on paper |
| --- | --- | --- |
| A send with `acks=0` has no offset | The batch's checksum in its place. The consumer cannot know which was used, so it has both keys, unless the producer has an id, which rules `acks=0` out | The checksum or the content for all: a broker that recompresses would lose what works today. A new field: every span would grow, and a message's `ids` were unused |
| A frozen consumer that acknowledges nothing | One look at its socket's unread bytes at each cut | Its missing calls: a consumer may make none. The window: it shuts only after megabytes |
| Links in OTLP | The exporter remembers recent keys, and the later end links to the earlier | A look-up in the store for each page: thousands of keys a second, and the send may not be final yet |

With a real NATS server and 20 messages a second, a stopped subscriber was named with a hedge when asked after 26 s, and not yet after 12 s (one run). The other two are tested only on made-up records.

## A receiver that has stopped reading

A frozen broker that confirms nothing kept the all-clear unless a consumer was watched, and so did a frozen consumer in a file. I recorded real sockets whose reader stopped, at 2 to 1,000 messages a second.

| Sign | Result |
| --- | --- |
| The socket's unread bytes | Works at any rate, but needs a live agent there. It is now asked of brokers too |
| The window | With messages of 1,300 bytes it shut in 4 s. With 100 bytes it stayed at 63 KiB, as the kernel rounds it up to its scale. It even grew, so growth is no sign of life |
| Acknowledgements | A reader's come as it reads. A frozen one's come after 40 ms, or for each 536 bytes. At 2 and 7 a second all were prompt either way: the kernel hurries the 16 after each pause. That is two truths with one evidence |
| Heartbeats | NATS's come every 2 minutes. Not built |

My first rule ended the suspicion at any prompt acknowledgement that the kernel's source did not explain. It passed its made-up tests, and missed 2 of 3 real runs at 20 and 50 a second and both real files:
a frozen receiver gave 21 such at 200 a second, and at 20 a burst of them followed 7 of 38 late ones. With weights in place of proof, real NATS was named in 5 of 5 runs at 20 to 1,000 a second,
with only its producer watched, and at 3 a second with its own agent. A subscriber in a file was named at 200 a second, and missed at 20. No healthy half-minute before those runs gave a finding.

Those bursts had 15 or 16 each, as after a pause, though none had come before them. So such a burst now counts for a stall. That found the file at 20 a second too.
I then recorded 72 plain sockets at 10 to 200 a second, whose readers changed after 25 s. The burst's weight was chosen afterwards, and changed none of these counts.

| The reader | Marked |
| --- | --- |
| Freezes | 10 of 10 from 15 a second on. 0 of 2 at 10, which had ten late acknowledgements in 40 s |
| Goes on, or sleeps 60 to 100 ms after 3, 10 or 50% of its reads | 0 of 48; 1 before this change |
| Reads twice a second | 10 of 12, which overstates a real change |

A broker's stall is a mark. Keeping its sends open would have needed no new word, but only the producer's agent has those spans, and a false alarm would have changed its traces.

## Groups, redelivery and like bodies on real brokers

Groups and redelivery were right at once. Like bodies were not, in three ways that made-up traces had not shown.

| Fault | Cause | Change |
| --- | --- | --- |
| 38,141 foreign `process` spans in 242 trees, which the board did not count | Traces are found by their start. Slow requests' sends were then not among the 200 that were read, and their messages passed for repeats | The sends are sought around the request's own start too, and a repeat needs all sends in view. The board now counts a foreign call as wrong |
| In 3 of 6 runs, every call of the consumer under a message some 100 earlier, surely | Its calls held no value. While habits were learned in a backlog, messages were passed over, and order never caught up | A consumer whose work, after a pause, keeps beginning just after a delivery has no backlog |
| 5% of messages under the send before their own, in one run of four | The consumer's corrected clock stepped by up to 3 ms, and a delivery takes 0.1. It had been my wrong guess for the row above | The shift at which both ends keep one rhythm says which is which. On a kept run, 11 wrong of 325 became 1 |

## A Kafka record with no value of its request

On one recording of four workers at 1,000 a second and a load average of 130, replayed by a script:

| Evidence | Right |
| --- | --- |
| A request that is open in the stamp's millisecond | 40% |
| In the same worker, and between its read and its response's write. **Chosen** | 76%, and 76% live |
| Only after its last call's reply, which would have to be learned for each method | 84% |
| With the best shape of delay that I found, too | 87% |

So no use of the stamp reaches 95%: a worker's threads overtake each other within one millisecond.

## Seeing the hand-over

A probe can show which request gives a message away. What is left is to find that message among the sends. Copying and hashing its body was dropped on paper:
`rd_kafka_producev` has it somewhere in a list of tagged arguments, and a coroutine has not made it yet.

| At 1,000 a second, with no value | Kafka | NATS |
| --- | --- | --- |
| Before | 76 and 89% | 0% |
| A uprobe on librdkafka's three functions. A record is the one given in its stamp's millisecond, or the next of several if one batch has them all | 98.9% | |
| A loop's sends are in the order of the writes that woke it | | 88% |
| They are in the order in which their callbacks copied the context | 99.2% | 99.8 and 19% |
| A hand-over puts the thread's rule to the test | 98.5% | 99.1, 98.7 and 99.1% |

- **The write comes after Python's lock is let go,** so threads pass each other: 281 of 14,653 observed links were wrong, and the counts still added up. The copy of the context is made under the lock: 0 of 14,752.
- **The 19%.** Most of that run's calls had fallen to `last_read`. gunicorn's threads sometimes call `epoll_wait`, which makes them look like loops. A loop's calls do not test the thread's rule until that is proved, so it never was. That is from reading the code; the lapse has not come again in four runs.
- **A wrong guess.** The board showed 99% of sends in their trees and 90% of the consumer's calls, so I blamed the consumer. But it takes any later send for the request's own, and the uprobe had given no link at all.

Such links are sure, so each way must keep adding up. A wake-up with no send within three rounds, a send with no wake-up and a stamp with no hand-over each cost 20 passes.
Only made-up events have tested that. The uprobes' cost, keyed records and other clients than these two are not measured.

## Not solved

- **A send with no value from any other sending thread or task,** as in Java's and Go's own clients, on uvloop, or without uprobes. Kafka has its stamp, and NATS nothing.
- A stamp's confidence is far too low: mostly 0.1 to 0.3, where 76% are right.
- **A blocking pop seems to bias its host's clock,** by those 3 ms. I did not trace that.
- A handler that pauses for over 250 ms between calls, with no acknowledgement to come, is cut there. Longer would hold the host's watermark. A span that may be extended after it is reported would mend it.
- A broker that confirms nothing has no span on an old connection, so the map calls it a peer with no agent. Its agent could declare what listens where.
- Roll-ups hold no time in the queue, since no one trace has both ends. A growing wait is inferred from counts and from the `process` span's length.
- Apache Kafka and its Java client are untried: neither is packaged for these machines. The broker was librdkafka's. Snappy in Java's framing is written from its format.
- Jaeger's routes link a message's ends only within one answer of v3, and the OTLP export forgets its keys when it restarts.
