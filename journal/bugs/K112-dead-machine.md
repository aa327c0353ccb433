# K112: calls to a dead machine left no span

**Found by** an independent tester (a model).

**How it showed.** Five connects to a dead machine on the same subnet failed with "No route to host", and gave no span
and no count.

**Cause.** With no ARP answer the SYN never reaches the wire. It shows only inside the kernel's own ICMP message, whose
code was not among those taken. That message passes over loopback, which `--interface` left out.

**Fix.** Every code for an unreachable host or network (RFC 792, 1812 and 4443) fails the attempt with 65002, "never
answered". With `--interface`, the host's own messages about those interfaces' addresses are read too.

**Tried.** The first fix had two faults. A router's message that came after the attempt had timed out made a second
span, so such attempts are now remembered. And an error does not always end an attempt: Linux passes over one that comes
while `connect` still runs, and repeats the SYN. An attempt that then succeeded had failed in its span. Now the error
for a first SYN counts only if no second follows.

**Cost.** After such an error the host's watermark waits up to 1.2 s.

**Test.** `an_icmp_error_fails_an_attempt_to_connect`,
`an_attempt_that_goes_on_after_an_icmp_error_ends_as_its_next_syn_does`,
`an_icmp_error_that_comes_after_the_client_has_given_up_is_no_second_attempt`, and "a dead neighbour" in
`capture/checks/changes.py`.

**Left.** The span has no length and is dated at the message, up to 3 s after the attempt began, so it can be linked to
a later request. No packet holds the earlier time.
