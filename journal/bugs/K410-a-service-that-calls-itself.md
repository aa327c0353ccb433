# K410: a service that called itself got no first failure

**Found by** an independent tester (a model).

**How it showed.** A server rendered pages by calling its own API. 115 of 118 failed traces had no `first_failure`, and named one of their own spans as a shared call.

**Cause.** The calling side of the failed request was a failed call of the same instance that ended with it, and so passed for a call that it had awaited.

**Fix.** A call with the request's own method and sequence number is left out.

**Test.** `a_request_does_not_share_the_call_that_it_is`.
