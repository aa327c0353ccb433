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

Our own check of real clients then once gave a connect two failed spans, on a busy machine. Quoted SYNs are now remembered
for over a minute. That was built on a wrong guess, a locked socket that passes over its error, but it mends the true cause.
The kernel gives up on a neighbour after 3 s, just when a SYN is repeated. If the repeat falls between the error's making and
its delivery, it waits for the next search and is quoted again 3 s after its socket has gone. These are 7,000 attempts to 100
dead neighbours from two cores, with both builds watching:

| What the kernel did | Attempts | With two spans before | After |
| --- | --- | --- | --- |
| Quoted the SYN at the attempt's end only | 6,607 | 0 | 0 |
| Dropped it unquoted, so that the attempt lasted 6 s | 141 | 0 | 0 |
| Quoted it again 3 s after the end | 252 | 86 | 0 |
| Passed over an error, or counted `LockDroppedIcmps` | 0 | | |

A firewall that drops ICMP does keep errors from sockets, and the agent sees them first. Behind a router a tester got 28 to 31
failed spans for 10 attempts, and a failed span for 5 of 10 that later succeeded. Now an error ends an attempt only if its socket
is not seen to go on, and a repeated SYN on the wire does not reopen one. Both runs give 10 true spans.

The same tester found that a call on an open connection waits for the neighbour too: 21 of 30 had no span or count. Its packet
is quoted in the kernel's message, and is now counted as `undelivered_packets`. A span from that would be up to 3 s late, and
so lie in another request.

Behind a dead gateway, 1,464 of 3,000 attempts at 200 a second had no span, as only their server's address was compared with the
silent neighbours. Each look now asks for the route's next hop, and all 3,000 have one. Of 3,000 with a limit of 0.2 s to a dead
neighbour, 1 has none, where 363 had. The count below covers that time.

In a container not even the message shows, as that passes over the container's own loopback: 3 of 3 attempts had no span or
count. Only its repeated ARP requests and neighbour solicitations reach the host, and they are now counted. Its sockets could be
read from `/proc/PID/net/tcp`, but that walks the kernel's whole table for each container at each look. Once the budget ran out,
an attempt whose machine came back would get a false failure, so that was not built.

**Cost.** After such an error the host's watermark waits up to 1.2 s. One list of neighbours for each report, and
up to 2% of a core while one is silent.

**Test.** `an_icmp_error_fails_an_attempt_to_connect`,
`an_attempt_that_goes_on_after_an_icmp_error_ends_as_its_next_syn_does`,
`an_icmp_error_that_comes_after_the_client_has_given_up_is_no_second_attempt`, `a_syn_that_shows_again_long_after_its_icmp_error_is_no_second_attempt`,
`a_request_that_shows_only_in_an_icmp_error_is_counted`, and the seven checks of neighbours in `capture/checks/changes.py`.
The last two tests and two of the checks were seen to fail first.

**Left.** Where no look saw the socket, as in a file or behind the host's NAT, the span has no length and is
dated at the message. No packet holds the earlier time, since ARP dates only the first attempt of each search:
`known_issue_an_attempt_that_shows_only_in_an_icmp_error_is_dated_at_that`. Of attempts that end just as their machine comes back,
about 1 in 100 has failed though its span has not, probably as its SYN is answered after its socket has gone.
Where the socket cannot be seen, an attempt that passes over an error fails at that error, whatever follows.
Behind the host's source NAT, an attempt whose SYN is on the wire just as its neighbour is lost is seen under both addresses. One or two
of 440 then had two failed spans, or a failed one though they succeeded. `known_issue_so_has_one_behind_its_hosts_source_nat` is expected to fail.

The two counts give no spans and mark no trace: `known_issue_a_request_that_shows_only_in_an_icmp_error_has_no_span`, and
"a container's dead neighbour" in `changes.py`.

**The gateway's part was undone.** `aa344fd` also looked at sockets whose next hop is silent. An independent tester (a model) then got 37 to 40 false failed spans for 60 good calls to a virtual IP while the gateway missed ARP for 1.5 s, since
such a SYN leaves under the real server's address and nothing withdrew the attempt. That is commoner than a dead gateway, so the look was taken out, and what this file says of gateways holds only for that commit. Behind a dead one
attempts are again dated late, and about half of 200 a second are lost. A sound fix must withdraw an attempt whose socket has connected. "a dead gateway, given up" in `changes.py` expects the late date.

**Those attempts are now counted**, as `attempts_behind_silent_gateway`. The look at next hops is back, but makes no span: it notes each waiting client, and counts those whose SYN never shows.
Withdrawing a span once its socket has connected is not enough, on paper, as a short connection is gone before the next look, and that looks like giving up.

| Load | Spans before | Spans and count after |
| --- | --- | --- |
| 1,500 attempts at 200 a second, each with a limit of 2 s | 768 | 768 and 732 |
| The same with a limit of 0.3 s | 768 | 535 and 955 |
| 60 good calls while the gateway misses ARP for 1.5 s | 60 good | 60 good and 0 |
| The same to a virtual IP | 60 good | 60 good and 15 |

The 15 probably left from another port, as the first two loads had left their entries in the kernel's table of translations. Ten of the brief attempts ended between two looks, and show only in `unanswered_neighbour_requests`.
The count comes 10 s late and marks no trace. It costs one look-up of a route for each server that is being dialled while a neighbour is silent. The tests are
`an_attempt_behind_a_silent_gateway_is_counted_once_unless_its_syn_shows`, and "a dead gateway" in `changes.py`, which was seen to fail first.
