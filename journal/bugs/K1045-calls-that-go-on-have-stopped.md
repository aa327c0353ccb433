# K1045: "its calls have stopped", while most went on

**Found by** an independent tester (a model).

**How it showed.** A release failed three checkouts in ten before they called `payments`. The hedge said that the calls to `payments` had stopped.

**Cause.** Any fall in calls that a breaker could explain was the doubt "gone", which is worded as a stop.

**Fix.** That doubt needs the calls to have fallen to a tenth by the end. A smaller fall is a doubt of its own, "it makes fewer calls to". No verdict is more or less sure for it.

**Test.** `calls_are_said_to_have_stopped_only_if_they_have`.
