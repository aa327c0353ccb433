# K124: the agent's refused connects were a service's failures

**Found by** an independent tester (a model).

**How it showed.** With its node down, an agent gave 26 failed `connect` spans to the only service on its host.

**Cause.** A refused socket is gone at once, so the call went to the namespace's only program.

**Fix.** The agent notes itself as a caller of each address in `--to`. A thread looks the names up, so that slow DNS
does not delay capture. A node beside the agent counts as a program, so that its refused connects are not a service's either.
They can still be stored as `unknown`'s.

**Test.** "the agent's own calls" in `capture/checks/changes.py`.

**Cost.** One short-lived thread.

**Left, and not taken.** A node's name that resolves only later, or to a new address, is not covered until the agent has
been seen to connect there.
