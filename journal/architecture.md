# One catalog, immutable blobs, and views in place of rounds

## The problem

A trace is made of spans from about ten hosts, linked on different nodes. Each acknowledged span must end in exactly
one final trace whatever fails, with 13 µs of CPU per span for everything at 3.1M spans a second.

## Where state lives

| Option | Why not, or why |
| --- | --- |
| A Raft group per shard | A trace crosses most shards, so placing each span once needs transactions between groups, and every group needs the rules for lost disks. Not built. |
| Kafka and ClickHouse | Two more clusters to run, and sealing would still need a commit of its own. Not built. |
| **Immutable blobs named in one Raft-replicated catalog** | Chosen. Bulk data never passes through Raft, one entry can say "these inputs gave these outputs", and an S3 store can hold the blobs. |

## How assembly commits

The first plan was rounds: the link stage writes its fragments as blobs, then all nodes gather trees level by level,
a few times a second, and a round commits on all nodes or on none. Working it through on paper showed three costs.

- Every span is encoded, synced and sent to two more nodes a third time, as a fragment. Raw batches and segments take
  about 25 bytes a span each, so that is half as much again of disk and network.
- A round runs at the pace of its slowest node, and one slow node aborts everyone's work.
- Deep trees need a cap on levels per round, and a way to carry the rest over.

What rounds buy is agreement on who has used which span. That is needed only when something fails. So we fence by
**view** instead: between failures, messages are reliable and ordered, a fragment is in one place, and each node
commits alone. A failure opens a new view, and everyone starts from the receipts committed before it. Rounds were not
built, so there is no measured comparison; the receipt costs about one byte a span.

Sharding assembly by time, so that a whole trace is on one node with no second hop, was dropped on paper too: one node
would take the whole fleet's rate for its slice, and requests of 2 s in an incident cross every boundary.

## What a new view redoes

| Option | Cost of a view change |
| --- | --- |
| Link all unsealed spans again, on every node | Simplest, but with agents 5 s late about 7 s of the dearest stage is redone everywhere, just when a node is missing. |
| **Keep fragments until a receipt covers them** | Chosen. Only hosts that moved are linked again. It costs one more copy of the unsealed spans in memory. |

Recovery has no code path of its own. Taking over a host moves the read positions back to its checkpoint; receipts are
read before batches, as on every turn, and what they cover is skipped. A path that runs all the time cannot rot.

Hosts are owned one by one, not in hashed partitions. The ledger needs a row per host anyway, and a 500-way host costs
many times a calm one, so balancing single hosts by measured cost is both simpler and finer.

## Deadlines under backlog

The first rule was "cut a trace short after linking all that was acknowledged by 7 s after its root's end". It fails
after an outage: the first agent to reconnect has all its traces past their deadline, and they are cut before the
second agent is heard. So deadlines run on a horizon, the time up to which 95% of the live agents have shipped. A
minority can hold it back by 5 s at most. Push-back is by the age of a batch, not by a node's queue, so that all agents
catch up together and the parts of a trace still arrive together.

## Failure detection inside the state machine

Pulses are catalog entries, five a second per node, and eviction is a pure function of them. A leader-side controller
would save those entries but needs its state rebuilt at each election. The pulses also supply the time stamp that must
be taken after a commit, which `late` needs. Silence is measured in catalog uptime, which advances at most 300 ms per
entry, so an election makes nobody look dead.
