# Seven more protocols, and statements

## The problem

On an ordinary mixed stack 51% of a request's calls were in its trace, and 12% had a useful name. MongoDB's heartbeat passed for a slow query, and a frozen
consumer got the all-clear. A protocol took a new file and edits in five others, because spans did not say what they were read from.

## Libraries

None is used for framing. The crates for Kafka, AMQP, BSON, DNS and SQL decode whole messages into owned values. An observer has the first bytes of a message
that may be 50 MB long and partly missing, and wants three fields. This was decided from their interfaces; none was timed. Decompression, base64 and SipHash are libraries.

## Decisions

| Question | Options | Chosen |
| --- | --- | --- |
| Heartbeats | A span marked as a wait, or none | None. No request makes one, and one that a restart cuts off would be a failure of the server |
| A publish with no confirmation | Spans at both ends; end at TCP's acknowledgement; one span | One. The broker's span would lie after the producer's, which misleads the clocks, and a delayed acknowledgement outlasts the request |
| A delivery | A call from the broker, or a span at the consumer alone | The consumer alone. The matcher would guess parents for the broker's calls |
| Kafka's unit | A record, or a batch | A batch. It is the same at both ends, with its first offset outside the compression |
| A produce request | One span, or one for each partition | Each partition, since each has its own topic, error and key |
| Keys from bodies | A plain hash, or a keyed one | Keyed, since a short body can be guessed. The secret comes from the agents' token, so keys differ while a rotation is handed out |
| SQL with a backslash before a quote | Follow the session's settings, or give no statement | None. The settings may be older than the agent, and one wrong quote turns every literal inside out. A table that stands before it is still certain |
| Values in names | As in routes; or only parts with digits | Between them. The first rule makes `pgbench_accounts` and `api.stripe.com` useless, and the second keeps `orders_alice`. One part may be any word. So `alice_orders` is kept |

## What went wrong

The first Kafka parser forgot a fetch response's session id, and found no batch. Holding the watermark for a server's incomplete message hid a newer reason
to hold it, since only the oldest was reported and that was too old to count; a seeded test of openings and endings found it.

Reading one real recording from 131 different packets on, and comparing each reading with the whole one, found a worse fault. An early response to a produce
request is a valid request header, with its topic as the client's id, so the broker was taken for the client and its "calls" failed. Made-up traffic had not shown it.

## How it was checked

`checks/backends.py` has two real clients for each protocol. Kafka's broker there is the one inside librdkafka, so Apache Kafka itself and its Java client are
untried. The parsers were fuzzed for 12 million inputs, with no finding.

A file of 100,000 queries takes 0.63 to 0.68 s of CPU, against 0.42 to 0.49 s before, and one of as many HTTP requests 0.77 to 0.81 s against 0.47 to 0.53 s.
That sets a development build against a release, on a busy machine, and includes the new pass that finds a file's order. It shows only that statements cost no more than the rest.
