# K671: a quick revert lost and misdated requests with no warning

**Found by** an independent tester (a model), with a QEMU guest that went back to a snapshot of 12 s before within a second.

**How it showed.** 1 to 5 answered requests were in no trace, 1 to 8 were dated at the snapshot, and searches of their times warned of nothing. 11 to 13 traces said `callee_missing` of a prompt host whose spans were stored.

**Cause.** Until its first answer a reverted agent reckons cluster time on from the snapshot, and the owner believed that. The period of loss ran from the original's last watermark to the branch's first, and so was empty.
The branch's calls were judged at the snapshot's time, for which their callees' hosts had long vouched.

**Fix.** The period ends when the branch is first heard. The branch's batches that claim to be over a second older than that are read without their anchors. So they wait in the linker for the next anchor and go by it, as [a restarted agent's](unanchored-backlog-passes-as-prompt.md) do.

In two more reverts, searches warned of all 12 lost requests, none was misdated, and no trace said `callee_missing`.

**Tried.** Only thought through: letting the agent date them anew. It learns that it stood still only from the answer to the first of them.

**Cost.** Those batches wait for about one more. A copy whose original runs on shows a period of loss until the original's next batch.

**Tests.** `a_revert_leaves_a_period_up_to_its_first_answer_and_a_copy_leaves_none` and `what_is_cut_before_that_answer_goes_by_the_next_anchor`.

**Left.** What the original had not yet reported is in no count: its memory and its spool are gone, so one request and a hundred leave the same evidence.
Spans are still dated at the snapshot, and marked `late`, if the host's clock is set before that answer, or the next anchor is that of an original which runs on.
