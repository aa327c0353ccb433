# K112: calls to a dead machine left no span

**Found by** an independent tester (a model).

**How it showed.** Five connects to a dead machine on the same subnet failed with "No route to host", and gave no span
and no count.

**Cause.** With no ARP answer the SYN never reaches the wire. It shows only inside the kernel's own ICMP message, whose
code was not among those taken. That message passes over loopback, which `--interface` left out.

**Fix.** Every code for an unreachable host or network (RFC 792, 1812 and 4443) fails the attempt with 65002, "never
answered". With `--interface`, the host's own messages about those interfaces' addresses are read too.

The span was then dated at the message, up to 3 s late: 1 of 50 failed requests held just its own attempt. Now each
report asks the kernel for neighbours that have not answered. While there are any, it lists the sockets that wait for
them, up to every 40 ms. The timer for a socket's next SYN gives its age.

**Tried.** The quoted SYN's timestamp has a secret offset, and so has its sequence number. With a look only at each report,
47 of 50 were right. A SYN still waits after its client has given up, so a machine that came back gave such attempts a
false end or a second span. Of 900 attempts with limits of 0.6 to 8 s across a machine's return, none now has two spans.
They begin 7 ms late at the median and 18 ms at worst, and 14 end after their client had left.

Behind the host's own source NAT the SYN leaves under another address, so a tester saw 146 successful connects get a failed
span. An attempt whose machine answers while its SYN has not shown now has no outcome.

The first fix had two faults. A router's message that came after the attempt had timed out made a second
span, so such attempts are now remembered. And an error does not always end an attempt: Linux passes over one that comes
while `connect` still runs, and repeats the SYN. An attempt that then succeeded had failed in its span. Now the error
for a first SYN counts only if no second follows.

Our own check of real clients then once gave a connect two failed spans, on a busy machine. 120 more rounds did not. The guess is a socket that passed over its errors and met the next ones 4 s later, when its connection
had been forgotten. A firewall that drops ICMP made that happen in 4 runs of 4. Quoted SYNs are now remembered for over a minute, and a look does not reopen an attempt that has just ended.

**Cost.** After such an error the host's watermark waits up to 1.2 s. One list of neighbours for each report, and
up to 2% of a core while one is silent.

**Test.** `an_icmp_error_fails_an_attempt_to_connect`,
`an_attempt_that_goes_on_after_an_icmp_error_ends_as_its_next_syn_does`,
`an_icmp_error_that_comes_after_the_client_has_given_up_is_no_second_attempt`, and the five checks of neighbours in
`capture/checks/changes.py`.

**Left.** Where no look saw the socket, as in a file, a container or behind the host's NAT, the span has no length and is
dated at the message. No packet holds the earlier time:
`known_issue_an_attempt_that_shows_only_in_an_icmp_error_is_dated_at_that`.
