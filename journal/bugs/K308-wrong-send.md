# K308: a consumer's work was shown under the wrong send

**Found by** an independent tester (a model).

**How it showed.** 10 of 10 `process` spans were under a NATS request that had got 503, and not under its retry. 10 of 10 from `orders_202` were under sends to `orders_101`.

**Cause.** Pairing kept refused sends, and compared names, whose values are hidden. The OTLP export had a second copy of that test.

**Fix.** `MessageEnd::may_reach` serves both. A send that was answered with a failure reaches nobody, unless in NATS a consumer gave that very status.
A Kafka span has a new fact, `destination`, which is its topic's keyed hash.

**Not taken.** The topic cannot go into the key, as one end may know only its id. An unkeyed hash would let a reader test for a topic's name. A plain keyed one would part hosts without common credentials,
whose Kafka messages are followed today. So 16 of its bits tell the key, and under different keys the names decide.

**Tests.** `a_send_that_its_broker_refused_has_no_consumer` and `topics_of_one_name_are_told_apart_under_one_key`.

**Cost.** 8 bytes for each span in memory, and up to 6 for each of Kafka's on disk. Older readers skip the fact.

**The fix's own bug.** A later tester (a model) fanned an AMQP exchange out to a full queue and a healthy one. The broker nacks, the second queue delivers, and 10 of 10 sends had lost their consumer.
A nack now only puts a send in doubt: it is left out if the other sends suffice for a consumer's work. The test is `a_nacked_send_has_a_consumer_only_if_no_other_send_explains_that`.
