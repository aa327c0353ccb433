# A clock's leap parted the sides of a call through a NAT

**Found by** the fault simulation: seeds 1,000,009, 1,000,025 and 3,100,080.

**How it showed.** Both sides of a call were stored, and each said that the other was missing. On an address that was not yet known both passed as complete. In one seed a callee that met nobody
proved its connection to have no agent, so later callees on it did not wait for their late caller.

**Cause.** Through a NAT two spans are one call only if their corrected times agree. Both were corrected by their hosts' present offsets, though one had been timed before a leap.

**Fix.** A span that may be from before its host's last leap is tried with both offsets, and the pair goes by those that bring it closest.

**Cost.** None seen.

**Test.** `a_call_through_a_nat_is_joined_though_one_sides_clock_has_leapt_since`.

**Several leaps, and new seats.** At first a seat knew only each host's last leap, and only if it had heard the host before that. It now keeps 16, and adds the former clocks that the host's owner tells from its books.
The tests are `a_call_through_a_nat_is_joined_though_one_sides_clock_has_leapt_twice` and `a_call_through_a_nat_is_joined_by_a_worker_that_never_heard_the_clock_that_timed_it`. Both were seen to fail first.
