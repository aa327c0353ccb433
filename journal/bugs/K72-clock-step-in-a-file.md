# K72: in a file, one host's clock step was blamed on others

**Found by** an independent tester (a model).

**How it showed.** With one host's times moved by an hour from the middle of a file, 4 of 14 hosts got others blamed and moved, and 5 got no warning.
Up to 83% of traces were incomplete.

**Cause.** Each pair of hosts had one median offset, and pairs fell on different sides of the step. In the assembler, a call from before a reported
jump could still be taken as a sample of the new clock.

**Fix.** `offline/src/jumps.rs` finds the pairs with two offsets, and whose clock it was. That host is split into eras, each with its own offset, and
is played as an agent that restarts under a new clock. The assembler drops a sample that fits a host's former clock and not its present one, and rules
other hosts out by the latest time that a span can have. Both hold in a cluster too.

**Tried.** Counting only the neighbours that saw a jump blamed the caller in one scene, so a neighbour that saw none at that time now clears a host.
With eras and without the assembler's part, 3 of 14 hosts still got a neighbour named. Now none does.

**Cost.** The records of a host that jumped are read once more for each era.

**Test.** `a_clock_that_leaps_within_a_file_is_blamed_on_its_host_and_corrected` and `a_call_from_before_a_leap_moves_no_clock`.

**Repeated seconds.** A clock that is set back into times that its records already have gave half of those spans the wrong era. `offline/src/repeats.rs` now asks the other side of each call, which fits only one offset.
It costs one more reading of the file's records for each such jump. The test is `a_clock_that_is_set_back_into_its_own_records_is_corrected_by_their_other_sides`.

A tester found that a host whose own clock had jumped at any time was not asked. It now is, outside its own repeated seconds. That alone changed nothing in the test, since the first host
was also given its neighbour's jump. A jump now needs no other neighbour to have seen the clock run on then.
The test is `repeated_seconds_are_sorted_by_a_host_whose_own_clock_jumped_at_another_time`, which was seen to fail first.

**Processes that cannot be sorted.** A user's request, or a call to a database, has no other side, and lines may come in any order, so nothing tells which pass it is from. In the test 8 of 300 requests then passed
as complete without all their calls. Counting the repeated seconds as a loss was tried, and some still did, since a loss marks only a request with fewer calls than usual. Now every request of such a process in the
repeated seconds is marked `calls_missing`. The test is `requests_of_repeated_seconds_that_cannot_be_sorted_are_marked_and_no_others`, which was seen to fail first.

**Left.** No fix is possible for a request with no other side: made in the first pass or in the second, it gives the same line, and lines have no order. Those requests are still split, and half are misdated: `known_issue_a_clock_that_is_set_back_into_records_with_no_other_side_is_corrected`.

**Out and back (open).** An independent tester (a model) put a clock an hour ahead for 5 s. About 1,200 of that host's 2,000 requests were then misdated and split, all marked. The guess is that eras are taken in the order of their
raw times, which is not the order in which they happened. No fix was tried. `known_issue_a_clock_that_is_far_off_for_some_seconds_spoils_no_others` is expected to fail.
