# Completeness by declared coverage

## The problem

`complete` was inferred from absence. A span that met nobody went through six early returns and thirteen arms, and each excuse for not waiting was also a way for a damaged
trace to pass. Eight rows of the known issues had that cause, nine of 5,000 seeds failed, and a trace that lacked everything behind a silent agent was rated 100% exact.
A host had one remembered loss and one pause, each a batch wide, and a restart of under 0.9 s did not show at all.

## What was chosen

Agents declare their runs and losses, and each host has a list of holes. The judge asks who could hold the other side, and then whether any of those has a hole at that time.
Reasons and confidence follow from the answer. [The manual](../docs/internals/assembly.md#coverage) has the tables.

| Option | Result |
| --- | --- |
| Any hole on any host leaves every undeclared address unknown | Not built. It is sound, but one dead agent would mark every trace with a user or a database |
| Wait only for the hosts whose services have done such work | Not built. Traces would no longer wait for the latest agent, but a host that is 2 s late and newly put behind an address would pass as unmonitored, which today it does not |
| Wait for all that are shipping, and mark only for hosts that could be the peer | Taken. On `marrowgate` with 240 hosts, 60,560 of 60,561 whole traces are complete, and none of 27 damaged ones. `f070e7d` had 99.8% and 3 of 77, in a run of another size |
| Clear a sequential request that one call kept waiting throughout a loss | Taken. By itself it cut the marked whole traces from 254 to 144 of 114,010 on `marrowgate`, 307 to 8 on `incident` and 346 to 340 on `production`, where most are of methods not yet known. No more damaged ones passed: 2 of 77, 0 of 34 and 2 of 65 |
| Ranges in each node's file | Rejected: nodes could disagree, and a trace's state would depend on its seat. They are an order in the catalog |

What is behind an address is still learned from joins, since no agent knows it. Hushes stay too, since files and unnoticed losses declare nothing.

## What went wrong on the way

| Guess | What showed it | Now |
| --- | --- | --- |
| A gap in a run's batches is the agent's loss | 6 of 16 ordeals blamed an agent that lost nothing: a restore or a write-off had made the gap | It is a lapse of its own, and blames no agent |
| A host with no hole made no such call, so it only forwarded the request | After a write-off, whose spans leave no hole, a request passed as a user's | That holds only within the present view, or where such requests are usual |
| A hole's time is known | Across jumps of its host's anchor it was 4 s off, and a request whose call a full spool had dropped passed as forwarded | Such a host vouches for nothing |
| A request that passes as a user's proves its connection | In seed 6,000,037 its call was lost in a late agent's first crash, and that connection's next requests waited for nobody | No proof is taken beside a hole of a possible caller, and none holds against a host from before its first report |
| A second after a new view, all stubs have been sent again | With one stalled connection, 17 to 50 of 3,900 traces were pieces | Each seat says when it has sent them |
| Deadlines can run on cluster time | A leap of a year passed them all at once, and prompt agents were `agent_late` | No deadline passes for 7.2 s after a leap. The first form took every long step for a leap, and then nothing expired |
| Anchors agree with each other | After an outage of unknown length, one host was 7 s from another by their anchors, and stored calls were denied | No side is called missing in a view's first 3.6 s, nor for up to 30 s while joined calls contradict anchors |
| Only a request that ended long ago can have lost its call to a new view | A request of 27 s denied a call that had been given up at its start | Its start counts too |

## Two truths with the same evidence

A trace is final in 10 s, and ordinary traffic must stay complete. In each pair the cluster has the same input until the deadline, and the left one is far commoner.

| Whole | Damaged | What the trace says |
| --- | --- | --- |
| A request makes one call fewer than usual | Its agent missed the call and did not notice | Complete, but in a hush. A monitored callee says `caller_missing` |
| A call goes to the replica with no agent | It goes to the other, whose agent missed it and did not notice | Complete |
| A host has no agent | Its agent runs, and has yet to reach any node | Complete |
| A request during a loss makes its usual calls | It also made one that no such request had made, which was lost | Complete, at a confidence of 1 - 1/(n + 2) after n such requests |
| A new connection to the database, while an unrelated agent is silent | That agent's host has just been put behind the address, for work that it never did | Complete |
| A user opens a connection, while an unrelated agent is silent | That agent's host makes its service's first call through a NAT | Complete |
| A host died over 2 minutes ago | It runs on without its agent, and has since been put behind an address that never led to its services | Complete |
| In a file, a request with no other side is from the first pass of seconds that its clock repeated | It is from the second | `calls_missing`, at a confidence of 0 |
