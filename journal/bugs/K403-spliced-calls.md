# K403: spliced calls vanished, and their proxy was surely accused

**Found by** an independent tester (a model).

**How it showed.** A Go proxy with `io.Copy` stood before an app on a pod's loopback. All 1,751 traces lacked the app, and were complete and sure. When the app failed, the proxy was accused.

**Cause.** Bytes were copied from their writer's memory, where spliced ones never are. A request with only a length gave no call.

**Tried.** The fix of K229 declares a loss for such a write. All 1,761 traces were then incomplete, but the proxy was still surely accused.

**Fix.** A `splice` to a hidden socket marks that direction as it begins. The bytes are then copied from the reader's memory, and dated at the splice.

**Tests.** `spliced_bytes_are_copied_as_they_are_read`, `a_splice_gets_the_bytes_that_its_reader_shows_or_else_only_their_length`.

**Cost.** Those bytes go through the ring, as written ones do. A splice that is not yet read holds the watermark back for up to 50 ms.

**Requests with only a length, later.** Bytes that are read later than that, spliced on by their reader, or sent through a redirection have only their length. So have those of `sendmmsg` and `io_uring`.
Their answers were strays. Such an answer now makes its request a call named `unknown`, with its true times and outcome, and the watermark waits up to a second for it:
`a_request_that_a_probe_knows_only_by_its_length_has_the_outcome_of_its_answer`. Waiting that long for the reader's copy was not taken: every splice that is spliced on would hold the watermark, answered or not.

**Left.** The name: `known_issue_a_splice_that_is_read_late_has_no_bytes`. With a later answer or none, or in HTTP/2, there is still no span. Its bytes are counted and its traces incomplete (`such_a_request_is_a_counted_loss_if_no_answer_comes`), but the caller can be accused.
