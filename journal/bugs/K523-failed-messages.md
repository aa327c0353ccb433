# K523: a consumer that rejected every message got the all-clear

**Found by** an independent tester (a model).

**How it showed.** 687 `process` spans failed in 70 s. The overview was calm, and there was no incident.

**Cause.** Failures counted only for requests and for calls. A consumer's work is neither.

**Fix.** Failed messages are harm, by the same test as failed requests, and move to a callee that explains them. The all-clear's last test and an incident's figures take consumers as they take entries.

**Tests.** `a_consumer_that_fails_its_messages_is_named_or_else_the_callee_that_fails_them`, `that_of_a_consumer_lasts_while_some_of_its_messages_fail`.
