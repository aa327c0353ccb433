# K422: a closed incident came back every 8 minutes

**Found by** an independent tester (a model).

**How it showed.** A slowdown that an operator had closed paged again 8 minutes after it was first declared, and so on.

**Cause.** Its harm was taken to be usual by then. But verdicts also hold the present against samples from up to a day before.

**Fix.** For 25 hours, harm of that service counts only if it has risen against the recent steps. Failures that are no worse than ever stay closed for good.

**Test.** `a_closed_slowdown_comes_back_only_if_it_gets_worse`.

**Left.** The overview goes on naming the service for that day. A further creep, too slow to show against the last minutes, declares nothing meanwhile.
