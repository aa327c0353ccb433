# K413: calls after `fastcgi_finish_request` had no cause

**Found by** an independent tester (a model).

**How it showed.** 1,433 of 1,433 such calls were not tied to their request, though each worker serves one at a time.

**Cause.** The rule for threads dropped a request at its response. And PHP then reads the rest of that request, which counted as a second one held at once, so the thread was passed over for good.

**Fix.** While a prompt call follows nearly every response of a route, such calls go to the answered request. A job cannot follow every response, so that proof fails for one.

**Tried in vain.** Mending only the first cause. I then blamed the 20 passes that the proof asked for, and made it two: 934 of 1,405 calls were still not tied.

**Test.** `a_call_that_follows_every_response_of_a_worker_is_for_the_answered_request`.

**Left.** A call that only some requests of a route make is left to timing, and so is any without probes.
