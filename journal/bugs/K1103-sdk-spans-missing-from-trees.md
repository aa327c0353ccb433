# K1103: acknowledged spans were missing from their trees, with no mark

**Found by** an independent tester (a model).

**How it showed.** Behind a caller with no SDK, a tree lacked the spans of a fourth callee, of one that timed out, and of one that was called after 3 s. A job that ran 70 s later was in no answer.

**Cause.** Five limits cut the look-up in silence: three spans with no header, eight ids, the family's first trace, 3 s from the root, and 60 s beside the tree.

**Fix.** All of the family's requests are looked up, and all parcels are read, the nearest first. A root is looked for up to 15 minutes back: the older ones must be long, which the index knows.
A look-up gives what it could read and says if that may not be all, so a lost parcel no longer hides the others. The limits that are left are in the manual, and mark the answer. The id that was asked for always has its spans listed.

**Cost.** A tree reads a page of every parcel for each of its SDKs' traces, as a look-up by id did. On one node, 27 parcels of 20 MB took a tree's median from 0.9 to 4.2 ms, in one run.
At that rate the most, 4,096 parcels, takes half a second for each id, so a tree with many ids is then marked as partial after 3 s. Of a trace over 16 MiB, the rest still cannot be read.

**Tests.** `every_drawn_span_is_under_its_true_request_or_under_none`, `a_callee_that_outlived_its_call_has_its_spans_in_its_callers_tree` and `an_answer_gives_what_could_be_read_and_says_that_there_may_be_more`.
