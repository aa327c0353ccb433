# K1046: "no harm to requests", while they took a hundred times as long

**Found by** an independent tester (a model).

**How it showed.** Redis froze, and each request waited 0.5 s for it before it went on. The verdict said that no harm could be seen, and the added time left the wait out.

**Cause.** After a timeout the client connects again, so the wait moved from `GET` to the greeting. Time is compared method by method, and that method had no baseline.
The sentence was built from the requests' outcomes alone.

**Fix.** A method that comes only with failures is held against the edge's other calls from before. The sentence also needs the caller's requests to be about as quick as they were.

**Test.** `a_frozen_cache_that_requests_do_without_is_named_for_their_wait`.
