# K407: a failure that followed a cut write was a success

**Found by** an independent tester (a model).

**How it showed.** On a Unix socket, 15 of 15 responses that Node broke off were successes of 1 ms. So were 20 of 20 queries that MariaDB failed after a row of 100 KB.

**Cause.** Probes copied 16 parts of a write. When the framing was lost in the rest, the call kept the success that its first bytes gave.

**Fix.** A call whose response loses its framing has no outcome, unless it has failed by then. That is in `lose_answers`, for every protocol that answers
in order, and in HTTP/2. Probes also copy more parts now (K229, K406), so both cases are read whole, and fail.

**Test.** `a_response_whose_rest_was_not_read_is_no_success_unless_its_length_covers_that`.

**Cost.** With a snap length, a response of several parts that is cut has no outcome.

**Left.** An HTTP/1 response whose head is cut keeps the outcome of its status, or a file with a short snap length would have no success at all
(`known_issue_a_response_whose_head_is_cut_has_the_outcome_of_its_status`).
So does one that ends with its connection. A call that has lost its framing still ends at its server's next pause.
