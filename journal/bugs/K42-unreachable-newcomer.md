# K42: a newcomer with a closed port stopped a lone node

**Found by** an independent tester (a model).

**How it showed.** 0 of 900 spans were stored in 40 s.

**Cause.** The leader admitted it without calling it, and blobs then needed two copies.

**Fix.** It is admitted only if it answers at its address.

**Test.** `a_newcomer_that_nobody_can_call_is_not_admitted`.

**Cost and limits.** One more round trip to join.
