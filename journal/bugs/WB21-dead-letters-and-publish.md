# WB21: dead letters and Redis's `PUBLISH` are not followed

**Found by** a reviewer of the manual (a model). **Open.** No fix was tried. Its third part, Kafka's batches of over 500 records, [is counted now](K224-messages-past-a-limit.md).

**How it shows.** The work on a dead letter is a trace of its own, and is not shown under its send. `PUBLISH` is a plain call, and its subscribers have no `process` span.

**Cause.** An AMQP message's key holds its route, which a dead-letter exchange changes. Redis's parser passes over what a subscriber is pushed.

| Option, on paper | Why not |
| --- | --- |
| Leave the route out of the key | Like bodies to different queues would be paired, and a wrong link is worse than none |
| Take the first route from the header `x-death` | It looks possible for RabbitMQ. The send would then have two deliveries, and [like bodies are paired in turn](../queues.md) |
| Key `PUBLISH` and its pushes by channel and body | It looks possible, as NATS is read so. It is a new feature, and was not built |

**Tests.** `known_issue_a_dead_letter_is_not_joined_to_its_send` and `known_issue_a_redis_publish_is_joined_to_its_subscribers`.
