# No status while blobs were out of reach

**Found by** the script of K56, which an independent tester (a model) wrote. It could no longer be judged, in 5 runs of 5.

**How it showed.** With three of six nodes gone and the catalog's majority intact, `reqpath status` said "the cluster did not answer in time". That is the command that the manual sends the operator to, to see which blobs are out of reach.

**Cause.** The fix of K62. An owner answered for its hosts only once its new groups had loaded or counted as stuck, and that fix moved "stuck" from 5 s to 2 minutes. Each owner therefore waited out its 4 s, which is also
the route's limit. The simulation missed it because its door allows a read longer than the route does.

**Fix.** An owner waits 1 s for groups that are loading, and then answers for the others. It waits no longer for the feed either while any blob is out of reach. The asker tries again for as long as before.

**Tried.** One limit of 1 s for everything was rejected on paper: an overloaded owner that is always over 1 s behind the feed would never give its accounts, since each new try asks for a later position.

**What it uncovered.** `a_repeat_after_a_lost_checkpoint_puts_no_span_in_two_traces` then failed: three statuses counted 898 sealed spans as missing. Each had begun before the write-off and got its owners' accounts after it, so it did
not know that it had to correct them. A status now corrects them whenever a blob was lost as it began.

**Cost.** None seen.

**Test.** `the_status_answers_within_its_routes_limit_while_blobs_are_out_of_reach`.
