# K608: one dead consumer of four kept the all-clear

**Found by** an independent tester (a model), with Kafka and a partition for each consumer. 573 messages waited after 80 s.

**Cause.** A consumer is accused once it does a quarter fewer than its share, and this loss was just a quarter. No last test stood behind that bar, so one of 20 would never have shown.

**Fix.** The all-clear's last test also takes each queue's share of messages that are sent and not processed (`calm/messages.rs`). They must be missing in two steps running, and not have been made up for.

**Not chosen.** A lower bar for the accusation. One consumer that moves to a host with no agent leaves the same records, and would wake on-call. So under a quarter nobody is named.

**Tests.** `one_dead_consumer_of_many_withholds_the_all_clear`, `one_that_restarts_lags_as_ever_or_works_in_rounds_keeps_it`.
