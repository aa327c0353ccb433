# K412: a background fiber's calls went to the open request

**Found by** an independent tester (a model).

**How it showed.** On a Ruby server with fibers on `select`, 51 of 292 polls were under a request, rated 0.999.

**Cause.** The rule for threads knows a loop only by `epoll_wait`, or by two requests at once. Each response still came from the right thread, so its proof passed.

**Fix.** `between.rs` counts the calls of each class that a serving thread makes unprompted, with no request. While those are over a ninth of the class, it gets no observed links.
Counting `select` and `poll` as rounds was not tried: blocking clients wait in them too.

**Test.** `a_call_that_a_thread_also_makes_while_idle_is_not_for_the_request_that_it_holds`.

**Left.** Rare background calls of a class that the requests mostly make.
