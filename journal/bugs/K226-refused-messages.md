# K226 and K227: a refused message was a success, or another one failed

**Found by** an independent tester (a model).

**How it showed.** 90 of 100 jobs that a full Redis refused were successes. So were 1,104 to 2,982 of 10,000 refused AMQP publishes, every returned one on a channel
without confirmations, and every NATS request with no responder under an inbox prefix of its own. JetStream's first refusals had no outcome.
A return failed the oldest send of the same name, wrongly in 20 of 20. A Kafka follower at version 15 gave `process` spans.

**Cause.** `begin_send` marked a send that awaited nothing as a success, and parsers used it for whatever they did not follow. The others took a name or a prefix for an identity.

**Fix.**

- A send or a one-way request that awaits nothing has no outcome. Blame takes it for neither trouble nor an unread answer.
- A push's later elements stay open and share its reply.
- A return is matched by its route, ids, size and first KiB.
- An inbox is known by the random token of 22 characters that client libraries put in it. A message that is only a status is never work.
- A JetStream consumer's policy is read from the API's reply, for each consumer. Before, one acknowledgement made a watcher on the same connection await some too.
- The replica's id is read from its tagged field.

**Tried.** Taking every subject with an inbox's token for a reply. A second tester (a model) used one id in several subjects, and 50 of 60 messages vanished. Only the very subject counts now.

**Not taken.** Awaiting a reply to every reply subject: one that another client reads would leave its send open for 30 s. Keeping an unconfirmed AMQP send open for a return would give it a length that it does not have.

**Tests.** `refusals.rs` and `a_kafka_follower_is_known_by_its_tagged_id`. Earlier tests and `backends.py` expected `ok` of sends that await nothing; they now expect no outcome.

**Cost.** Redis's own agent has a span for each element.

**A fault of this fix.** A node of `1cf00ac1` knows a one-sided send by its success. The first plan was to upgrade nodes before agents, but the manual allows any order, and a second tester (a model) got 200 of 200 traces incomplete.
So an agent ships the old form until the cluster has finished its upgrade: `the_previous_release_gets_an_unconfirmed_send_in_the_form_that_it_knows`. That was first done as a batch was cut, and a third tester showed that the level is unknown before a run's first answer. It is now done as the batch leaves, at the cost of decoding each until the upgrade is finished.

**Unconfirmed publishes, later.** Such a span waits in the agent for at least 10 ms after its end, and a return mostly comes sooner. So the return now fails the waiting span, which keeps its length.
A channel that is closed over a publish fails its last one, which was either the cause or dropped after it. The span becomes `one_way`, since nodes of any release look for a failed `send` at its broker.
Tests: `an_unconfirmed_publish_that_is_returned_fails` and the next.

**NATS, later.** Its `-ERR` names the subject that a user may not publish to, and now fails that send in the same way, with 403: `a_publish_that_nats_forbids_fails_whether_or_not_it_awaits_a_reply`.

**Left.** There is no outcome if the refusal comes after the span's batch has left, or 256 publishes later. Nor for confirmed ones beyond 2,048 that are open.
