# K413: calls after `fastcgi_finish_request` had no cause

**Found by** an independent tester (a model).

**How it showed.** 1,433 of 1,433 such calls were not tied to their request, though each worker serves one at a time.

**Cause.** The rule for threads dropped a request at its response.

**Fix.** While a prompt call follows nearly every response of a route, such calls go to the answered request. A job cannot follow every response, so that proof fails for one.

**Tried in vain.** Asking for 20 passes first. Each of 16 workers learns alone, and none got that far in 30 s. Two now do, and a failure costs 20.

**Test.** `a_call_that_follows_every_response_of_a_worker_is_for_the_answered_request`.

**Left.** A call that only some requests of a route make is left to timing, and so is any without probes.
