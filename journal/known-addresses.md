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

**What remains.** A host that gets under one in 32 of an address's calls, and is late the first time that it gets one, can be missed. So can a host behind a virtual IP that has been silent for
over two minutes and had never answered there.

The first of these is not rare enough. Of 813 new seeds (from 50000), three failed the checker, each with one to three falsely complete calls through a virtual IP or a NAT: 50152, 50446 and 50545. I have not traced them, so
they may have another cause. None broke any other promise.
