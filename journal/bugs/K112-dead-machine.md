# K112: calls to a dead machine left no span

**Found by** an independent tester (a model).

**How it showed.** Five connects to a dead machine on the same subnet failed with "No route to host", and gave no span
and no count.

**Cause.** With no ARP answer the SYN never reaches the wire. It shows only inside the kernel's own ICMP message, whose
code was not among those taken.

**Fix.** Every code for an unreachable host or network (RFC 792, 1812 and 4443) fails the attempt with 65002, "never
answered".

**Test.** `an_icmp_error_fails_an_attempt_to_connect`.

**Cost.** Nothing but the spans.

**Left, and not taken.** The span has no length, as the message comes only at the end of the wait. 65001 was not used,
because it says that a live host refused. A new status would be unknown to older nodes.
