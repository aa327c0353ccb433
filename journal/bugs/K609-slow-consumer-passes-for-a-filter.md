# K609: a consumer that slowed before its call kept the all-clear

**Found by** an independent tester (a model), with librdkafka. The mend of [K528](K527-consumers-calls.md) caused it.

**How it showed.** A consumer began to sleep 100 ms before each call. 700 messages piled up, and 4 of 6 runs stayed calm and sure. `1cf00ac1` named it.

**Cause.** Its fetches came every 100 ms too, so its late calls fell just after newer deliveries. The true guess learned the new lag over 16 calls, and paid for a rare stall at each.
The guess that it had begun to skip messages won, and no message seemed to wait.

**Fix.** After a lag of 10 ms or more, the next is expected as much to be like that one as to be usual.

**Test.** `a_consumer_that_slows_before_its_call_falls_behind_and_does_not_pass_for_one_that_skips`. Before, 7 of its 60 runs had under 95% right. A live run that had stayed calm now has all of its 1,110 links right.

Six new live runs all withheld the all-clear.

**A second cause,** for lags over 250 ms. If the consumer was not yet known to call for each message, those were given up, and its calls passed for background work from then on.
A late first call now shows that its messages are to be waited for. The test is `a_consumer_whose_messages_were_given_up_as_it_slowed_is_waited_for_again`.

**A third cause.** Once the wrong guess had led for a moment, the true one came back with its messages reported. Work on those kept no later message waiting, so each ended unworked, for good:
298 of 300 in a generated run. That work now counts: `messages_wait_for_a_consumer_that_slows_to_about_the_pace_of_its_polls`.

**Left.** A consumer whose first two slow calls both fall within about a millisecond of a delivery can still pass for one that skips.
