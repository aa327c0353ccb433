# K790: a reopened AMQP channel gave each publish the next one's confirmation

**Found by** an independent tester (a model), with RabbitMQ and amqplib.

**How it showed.** A client closed a channel with one confirmation on its way, and its number was used again. From then on 17 of 17 refused sends were `ok`, and 17 good ones failed.

**Cause.** The channel was forgotten at its client's close. The late confirmation made it anew with a count of one, which the next `confirm.select` kept.

**Fix.** A channel lasts until the close is agreed. What is still open on it then ends with no outcome. The tester's scene has 0 of 199 sends wrong.

**Test.** `an_amqp_channel_that_closes_before_a_confirmation_leaves_nothing_to_the_next_of_its_number`.
