# K522: a consumer on a timer got an incident each round

**Found by** an independent tester (a model).

**How it showed.** A healthy worker emptied its Redis list once a minute. Between two rounds it was surely accused of a backlog, and on-call was woken.

**Cause.** A backlog was any 15 s in which messages were sent and not taken. Since [K409](K409-dead-consumer-is-late.md) the short look can hold that much, so it saw every rest.

**Fix.** A consumer that has rested before, and never kept pace for three steps, works in rounds. It is accused only once twice its largest round waits.
The size of a round gives the rhythm, so one round in view is enough.

**Not taken.** The length of earlier rests. A look holds under three minutes, and so no whole rest of a slower timer.

**Test.** `a_consumer_on_a_timer_is_named_only_once_it_misses_a_round`.

**Left.** A dead consumer of that kind is named only by an overview whose steps hold its last round and the two that it missed.
