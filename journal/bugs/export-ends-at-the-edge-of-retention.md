# Once retention was at work, no export from the start reached the present

**Found by** an independent tester (a model).

**How it showed.** With some pages of failed traces older than the shorter retention, 6 of 6 runs of the manual's own `export --follow` exited 1 after two or three pages. A whole export did so on `5935a2f` too.

**Cause.** Such a run begins at the oldest failed trace, and retention keeps thinning ahead of it. That is truly an overtaking, and our fix of K33 had made followers stop at one.

**Fix.** The result is then what a slightly later start would have given, so the command only says again from when on it is whole. That holds until it has had a trace that did not fail or has caught up, and never if failed traces were lost.
An overtaken page carries `Reqpath-Removed-Before` to tell these apart; `Reqpath-Overtaken` is unchanged. Deciding it on the server was considered, but a merge hides when the cursor's own segment was thinned.

**Cost and limits.** The state file has one more field. The first form lacked it, and the next tester saw a restarted follower exit after every page.

**Test.** `retention_leaves_no_gap_in_an_export_until_that_has_had_a_trace_that_did_not_fail` and `nor_in_one_that_resumes_among_the_old_traces`.
