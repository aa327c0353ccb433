# K9: damaged traces passed as complete (partly fixed)

**Found by** an independent tester (a model), from the documented limits.

**How it showed.** After calls were missed without a count, before an agent's first contact, in 1 to 2% of requests that lost a counted record, and
for a request of over 15 minutes.

**Cause.** A linker gave up the calls of a request at 15 minutes and did not remember it. Two causes for counted losses are in
[K64](K64-capture-losses.md). In the other cases no record shows the loss.

**Fix.** Such a long request is marked `calls_missing`, and is remembered for as long as it is open. K64 mends its two.

**Test.** `a_request_that_is_too_long_to_keep_its_calls_is_named_when_it_comes`.

**Left.** Uncounted losses, rare calls in a lossy batch, and hosts before their first contact: see [the limits](../assembly-limits.md).
