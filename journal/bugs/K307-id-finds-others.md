# K307: a search by id found other requests

**Found by** an independent tester (a model).

**How it showed.** `1799150000123:7` found all 20 requests with that prefix.

**Cause.** Any value whose first two fields looked like those of Jaeger's or Google's header was hashed by its first.

**Fix.** A value must have a header's whole form. The header's name cannot decide, since a search has none and must hash alike.

**Test.** `spellings_of_one_id_agree_and_different_ids_do_not`.

**Cost.** Such ids that earlier agents stored are found by their prefix alone.

**Left.** An id of 32 hex digits, a slash and a number is Google's header.
