# K124: the agent's refused connects were a service's failures

**Found by** an independent tester (a model).

**How it showed.** With its node down, an agent gave 26 failed `connect` spans to the only service on its host.

**Cause.** A refused socket is gone at once, so the call went to the namespace's only program.

**Fix.** The agent notes itself as a caller of each address in `--to`. A thread looks the names up, so that slow DNS
does not delay capture.

A node's refused connects to a peer were then still stored: 449 in 15 s. Before it dials, a node now binds an abstract
Unix socket that is named for the address. The agent asks for that name when it finds no socket of a failed attempt.

**Tried.** Counting the node as one more program only moved the spans to `unknown`. Not built: a node's file names only
the founders, peers need not share a port, and the process that runs at a SYN is not always its sender (K14).

**Test.** "the agent's own calls" and "a node's own calls" in `capture/checks/changes.py`.

**Cost.** One short-lived thread, a descriptor for each peer that a node has lately dialled, and three system calls for
each refused attempt.

**Left, and not taken.** A node's name that resolves only later, or to a new address, is not covered until the agent has
been seen to connect there. Nor are a node's refused connects to its object store, which services may use too.
