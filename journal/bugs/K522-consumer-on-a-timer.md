# K522: a consumer on a timer got an incident each round

**Found by** an independent tester (a model).

**How it showed.** A healthy worker emptied its Redis list once a minute. Between two rounds it was surely accused of a backlog, and on-call was woken.

**Cause.** A backlog was any 15 s in which messages were sent and not taken. Since [K409](K409-dead-consumer-is-late.md) the short look can hold that much, so it saw every rest.

**Fix.** A consumer that has rested before, and never kept pace for three steps, works in rounds. It is accused only once twice its largest round waits.
The size of a round gives the rhythm, so one round in view is enough.

**Not taken.** The length of earlier rests. A look holds under three minutes, and so no whole rest of a slower timer.

**Test.** `a_consumer_on_a_timer_is_named_only_once_it_misses_a_round`.

## A dead one kept a short period's all-clear

No step held its last round, so its queue looked like one whose consumer has no agent. Before an all-clear, such a queue's last processed message is now sought within a day,
and the same test judges the time since then. The test is `a_dead_consumer_on_a_slow_timer_shows_in_a_short_period`.

**Cost.** An overview that would be calm reads its roll-ups once more for each consumer at rest, up to 8. The watch does not, so a timer of minutes gets no incident.
