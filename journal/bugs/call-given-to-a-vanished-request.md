# A request was complete without a call that went to one that vanished

**Found by** the fault simulation, seed 3,300,106.

**How it showed.** A request ended 88 µs after its call, just before its agent restarted. It was complete at a confidence of 0.96, and the call said `parent_missing`.

**Cause.** Not the clock's step. The request had waited unusually long before its call, and another had begun 7 ms before that call and was still open. The matcher gave the call to the open one at 0.99.
An open request has yet to show how it ends, and this one was lost in the restart, so nothing corrected the guess.

**Fix.** `orphans.rs` keeps such calls for 3 s. A request that leaves meanwhile is marked `calls_missing` if it sent or answered within the process's reaction time of such a call's answer,
and its own last input is ten times further back.

**Tried.** Only thought through: marking every request that contains such a call. Requests vanish in every capture loss too, so that comes near to marking whole lossy batches, which [leaves under 99% complete](K9-damaged-traces-pass-as-complete.md).

**Cost.** A request that acts by chance just after such an answer is marked.

**Test.** `a_request_is_named_if_it_answers_on_a_call_that_went_to_one_that_vanished`. The seed failed before the fix, and passes.

**Left.** A request that has left before its rival vanishes has an ordinary wrong link, which its confidence must cover.

## Across a hand-over

Seed 1500024 had the same wrong guess, and the host was handed over between the call's leaving and its request's. The next owner knew of no such call, and the request was complete at 0.97.

**Fix.** An owner that hands a host over within 3 s of such a call notes the requests that were open when the process's latest one began, and the next owner marks them `calls_missing`. That is wider than the rule above, and as rare as such a hand-over.

**Test.** `a_next_owner_marks_the_requests_that_may_have_made_a_call_which_went_to_a_vanished_one` failed before the fix.

**Left.** An owner that is lost in that moment notes nothing.
