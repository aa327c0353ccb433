# When is a peer unmonitored?

**Problem.** A call with no callee is either a call to something without an agent, and the trace is complete, or a gap. `5aeb9ab` told them apart by addresses that it had
seen in linked batches and kept in memory. After three agents died and the nodes restarted, 6,731 traces through those hosts were complete. With a quarter of the agents
late from their start, 6,424 calls in complete traces lacked a callee that was stored.

## Step 1: addresses in the catalog

An agent greets the cluster with its addresses before any backlog, and the pack that holds the greeting carries them into the catalog. So the
acknowledgement itself makes them durable. They change only when the host does. A file tells `reconstruct` every host's addresses before it begins.

A host whose agent stopped cleanly keeps its addresses for an hour. One whose agent died keeps them until it is retired or forgotten. If a host that is still heard has
since got the same address, it is the owner. My first rule let *any* heard host win, which gave a call to the old owner when the new owner's agent was late.

## Step 2: that was not enough

The fault checker was made to reject a complete trace that lacks a stored side of a call, and to draw dead and late agents with restarts. It failed 59 of 256 seeds on the old
pipeline, and 6 with step 1. Those that I traced were a virtual IP or a NAT: the address is nobody's, and the host behind it was late.

| option | result |
| --- | --- |
| Wait out the deadline for every such call | Every call to a database waits 8 s, and a host that is 30 s late is still missed |
| Never call such a trace complete while any agent is late | With 1% of agents late, nothing that touches a database is ever complete |
| **Prove each address once** | Chosen |

An address is proved when 32 calls to it have met nobody and every known host has reported past the last of them. Until then its traces say `peer_unproven:HOST`, naming
the host that is waited for. A silent host need only have been there at the first miss, and is waited for two minutes. A span that turns out to have been given up too soon starts the proof again.

The cost is at the start. In a simulated run of 30 s with an agent 25 s late, only 28% of prompt requests were complete, and in another none.

## Faults found after that

- The first call through a NAT was taken for a user's. A service that is known to be behind one now gives prompt agents their second.
- A mature route with both kinds of peer let a span go once its known hosts had reported, and then a new host turned up. The same second now applies.
- A restarted node forgot a known but late host at once: the tidying ran before the host's first sign of life was set (seeds 96, 120 and 211).

- After a rolling restart with three dead agents, 68% of prompt requests were complete. I guessed that the proof was lost, and merged proofs from lore: no gain. The new seats had never heard how far the dead hosts had come. With that in the lore, 99.3%.
- Just after an upgrade, hosts of `5aeb9ab` had no addresses and were not waited for at all. An independent checker found one falsely complete trace.
- The same checker killed agents behind a virtual IP. The calls in the gap met nobody and taught the route that it had unmonitored peers: 83 falsely complete traces, and 79 on `5aeb9ab`. A host's progress now tells its last pause.

Of 813 new seeds (from 50000), three still failed the checker, each with one to three falsely complete calls through a virtual IP or a NAT.

## Step 3: calls are not independent draws

The proof assumed that each call picks a peer afresh. A virtual IP picks one for each *connection*, and pools keep theirs. In seeds 50152 and 50446 the 32 misses
were all on a few connections to a replica with no agent, and the late replica got its first connection after half a minute. In 50545 a late host of another service made its first call through a NAT. A route
with both kinds of peer had also waited only for the hosts that it knew, and one second more.

| change | why |
| --- | --- |
| A miss proves its own connection, and 32 connections prove the address | The arithmetic is then true |
| Behind an address that has agents, a lone span waits for every host | It costs time and marks nothing. A late agent delays most traces anyway |
| At the deadline such a span is doubted only for hosts that run a service seen behind the address | Doubting for any late host would mark every partly monitored address for as long as one agent is late. Every seat already hears of every instance, in the glossaries |
| A connection that has had a joined call is treated as a direct one | An unreported loss on it is a gap, and teaches the route nothing |
| A miss during a known host's reported loss, pause or stop is a gap, and teaches nothing | Only the last pause was kept before, and new seats never heard of it. Now eight periods are, and each view is told again |
| Where all calls used to join, misses are gaps for 30 s | For an unreported loss on new connections |
| Only a span that was called unobserved refutes a proof | Any late join did, even of a span that had named its late host. That kept users' requests unproven |
| A span is settled once every host has reported past it | Before, a new address waited out the deadline. That was a cold cluster's slow first 7 s |

Three first tries were wrong, and the fleet tests showed each:

- Waiting for silent hosts until the 32nd connection blamed one dead agent for more than half of all traces, since small pools never get there.
- "All calls used to join" was first 32 joins in a row. At a cold start joins come at once and misses seconds later, so every partly monitored route looked so, and 2,234 of 5,194 traces
  said `callee_missing`. The run must now outlast a deadline, which leaves 22.
- The list of laggards was up to 100 ms old. After a backlog the horizon leaps, so spans met their deadlines against stale laggards.

With a quarter of `marrowgate`'s agents 30 s late (seed 11, 90 s), `peer_unproven` now ends when they are first heard, at 30 s, and then marks under 1% of requests, for new connections. Before, `reconstruct` still gave it 748 and 431 times in the two next periods of 10 s.
Nothing can shorten the first 30 s: a host that has said nothing may be behind any address. On the fault simulation's ten hosts the price is higher, since no pool there reaches 32 connections: 7 to 20% of
requests against under 4%, while agents stay 30 s late.

Not built: ruling out a late host because all its known processes serve other methods. An idle replica has no spans, and that is what the failing seeds were.

## Step 4: a miss is no proof until it has been checked

Of 3,200 more seeds (from 60000), nine still gave a falsely complete trace. In each, a connection or an address had been "proven" by a miss that proved nothing:

| the miss | seeds | now |
| --- | --- | --- |
| Its caller's or callee's agent was down | 60002, 61149, 62160 | A miss proves nothing if a host that could be the peer was silent or losing data |
| It was counted at its deadline, to hold once the late hosts had passed it. A new view then moved its sector, so the join that should have undone it happened elsewhere | 61432, 61697, 62163, 63021 | It counts only if its stub is still alone in the same table when they have passed it |
| The address was whole, and had agents behind it too | 61569 | An address that has led to an agent is never proven |
| A silent host was excused half a second after the address's first miss | 61861 | It takes 3 s, and no use of that method |

The causes are read from each seed's last verdict and its faults, and not traced further. A proven connection now also has to go on in sequence numbers, since ports are used again.

Stricter proofs would have meant more doubt, and one flooding host had already marked 1.4% of other hosts' requests on separate machines. So I built what step 3 had passed over, with
the idle replica in mind: glossaries tell what each service serves and calls, and a late host is excused if each of its services has served something else. On the ten hosts with a quarter
of the agents 30 s late (seeds 43 and 44, 36 s), prompt requests that were complete rose from 0.2% to 24% and 16%.

Two more faults came from the same sweeps. After a loss the horizon can be ahead of hosts that are being linked again, and those passed for quiet. And a span that had sent its stub again
in a new view could still take the old joiner's verdict, which left its callee waiting 16 minutes for a claim.

A flooding host still made each unproven connection wait out its deadline, since "every host has reported" included it. A host that is beyond every deadline is now left out of that, and is
waited for only by the spans that it is not excused from. On three nodes with a flood from the cold start (a fiftieth of `marrowgate`, seed 41), 53% and 93% of the first two periods of 5 s were in time, while the host was being
watched, and 99.97% or more of each later one. A shorter watch would let a seldom caller behind a NAT pass for a user; by my estimate that is one seed in 10,000 at 7 s.

With no flood, a cold cluster of three nodes (a twenty-fifth of `marrowgate`, prompt agents, seed 42) had all 1,832 requests of its first 5 s in time, and a p99 to final of 2.6 s over its first 20 s.
