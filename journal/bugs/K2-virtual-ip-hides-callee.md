# K2: a late agent behind a partly monitored virtual IP

**Found by** an independent tester (a model).

**How it showed.** A host was put behind a virtual IP just as its agent fell 12 s behind. 100 complete traces lacked a stored callee, and 101 a stored
caller.

**Cause.** A late host was excused if it had never done such work, which is true of every new replica. Only hosts that had already answered behind the
address counted as restarting.

**Fix.** No host is excused behind an address that has led to an agent. Instead each of its connections is proven: once a call on it has met nobody
and every host has reported past, it is known to lead to no agent, and a late host casts no doubt on it. A pause or a loss also counts on a host that
is idle or runs a service seen behind the address. Behind an address that was proven to have no agent, calls wait for hosts whose first contact came
after the proof, which is what happens when agents are first rolled out.

**Tried.** Excusing no host, without proofs of connections. One dead agent was then blamed for over half of all traces, which fails
`unmonitored_hosts_and_a_dead_agent_delay_only_the_traces_that_blame_it`. With the proofs that test passes unchanged.

**Cost.** While any agent is over 7 s behind, or silent for up to 2 minutes, calls on new connections to the unmonitored part of such an address are
`peer_unproven`. For 2 minutes after a host's first contact, calls to databases wait for it, about a second if it is prompt.

**Test.** In `assemble`'s scenes: `a_late_host_that_is_put_behind_a_virtual_ip_is_doubted_on_new_connections_whatever_it_ran`,
`a_first_connection_to_a_replica_whose_agent_restarts_is_not_complete` and `an_agent_that_is_installed_behind_a_proven_address_is_waited_for`. The
tester's script now finds 0 and 0 in 1,743 traces.

**Proven addresses and users.** A span there was let go at once, so an old host that was newly put behind the address, or made the first call through a NAT, was missed if its batch was merely the later one.
Now the spans on a connection wait for every host that is shipping, until one of them has waited and met nobody. Waiting only for hosts that had served the method was rejected: a process that moves to a host has served nothing there.
On `production`, whose connections last, the median time to final went from 2.23 to 2.30 s, and as many traces were complete. Where each call or user has a new connection, every such trace
waits for the slowest agent, and is held in memory that long. A tester measured a median of 1.3 s for 0.6 s with prompt agents, and 7.1 s for 1.2 s beside one that was 5 or 6 s late. With a node paused too, 6 of 780 traces were once `late`. The tests are in `known_issues.rs`, each beside what is left.

**A host that falls silent.** It was waited for only 3.6 s, so an agent that was held up for 4 or 5 s was missed, though one that is steadily 5 s late was not. Such a span now waits until the host is 7.2 s behind, unless all that the host runs has other work.
Waiting for every silent host was tried: one dead agent then delayed 7% of the other traces by over 3 s, and `unmonitored_hosts_and_a_dead_agent_delay_only_the_traces_that_blame_it` allows 1%.
The two scenes hold their host up for 4 and 5 s too, and were seen to fail first.

**Left.** A host that is over 7 s behind at such an address, or silent for 2 minutes behind any. No fix is possible: see [the limits](../assembly-limits.md).
