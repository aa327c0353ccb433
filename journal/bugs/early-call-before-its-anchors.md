# An old call moved a clock on a seat that had yet to hear its hosts

**Found by** the fault simulation, in seed 1300575.

**How it showed.** After a host's clock was set 20 s ahead, two new seats had its offset wrong by that much for 20 to 30 s. They took it to have reported 20 s further than it had, and said `caller_missing` of five stored calls.

**Cause.** Long requests' calls from before the step were sent again to the new seats. Such a call is [passed over](stale-call-moves-clocks.md) if it contradicts both hosts' anchors, but an anchor comes with its host's progress,
and a host that is being taken over has none yet.

**Fix.** A call teaches a seat's clocks only once both hosts have been heard there.

**Cost.** A host that a seat never hears, as a dead one, gets no offset there from its old calls.

**Test.** `an_early_call_moves_no_clock_on_a_worker_that_has_yet_to_hear_one_of_its_hosts` failed before the fix. The seed no longer has those reasons.
