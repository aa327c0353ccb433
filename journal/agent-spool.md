# The agent's spool

**Problem.** The ledger is a real check only if the agent's counts are exact, and stay so through crashes, resends and
a full spool.

**Rule.** A count or a batch is synced before any node hears of it. Each frame in the spool holds the stream's whole
state, so the latest readable frame is enough to go on from. A frame is a shipment in the wire format behind a small
header, which spares a second format.

**Choices, reasoned and not measured.**

| Question | Chosen | The other way |
| --- | --- | --- |
| What a full spool drops | the newest batch, before it has a number | The oldest keeps fresher data, but it may already be stored with its acknowledgement lost, and would leave a hole in the numbers |
| A failing disk | ship from memory, and count the write errors | Dropping keeps the counts exact through a crash, but blinds the tracer to a host just when it is in trouble |
| A damaged frame | send its number and span count with an empty body, for the cluster to count as refused | Counting it as dropped is wrong whenever the cluster already has it |
| A cluster that has forgotten the stream | the stream goes on, and the host's books count what is missing | `5aeb9ab` refused it, so its agent took a durable alias: a new id, with numbers and counts offset. No node refuses now, so aliases are only read from old spools |

**What broke.** The seeded simulation kills the agent or cuts its power 12 times a run, at any point.

| Found by | Fault | Fix |
| --- | --- | --- |
| Seed 48 | A kill fell between an append and its sync. The next start read the frame from the page cache and reported it, and a power loss then took it back: 49 spans stayed in flight for ever | Sync each file before recovering from it |
| Seed 4,858 | "Keep the last segment, since it has the latest counts" kept a torn one with no frame, and removed the one before. After another crash the counts went back | Remove files that have no sound frame |
| Reading the code, then a test that failed on its first seed | With an empty spool, file names began again at 0. A power loss brought back a finished stream's files, which hid the new stream's batch | Names also follow the clock |

The second needed more seeds than the 300 of the ordinary suite, so it is kept as a test of its own. Seeds 300 to 9,999
passed after it. Two planted bugs, no sync before sending and an alias that is not saved, fail 5 tests and 1.

**Still inexact.** If damage covers several batches and the cluster had taken only some of them, the refused count is too
high by those it had, since only their sum survives.

## What a crash catches on the way

**Problem.** A span waits for the watermark and then for its batch, 50 ms to over a second. Four `kill -9` of `5aeb9ab`, each 50 ms after 7,500
requests at 3,000 a second, left 28,425 of 30,000 spans in the ledger and no count of the rest. Its gap also began when the last batch was cut,
which is after that batch's watermark, and ended when the spool was opened, before capture had resumed.

| Option | Verdict |
| --- | --- |
| Cut batches more often | Shrinks the loss and does not end it. Not built |
| Log each span as it ends, unsynced | Saves the spans, but needs a second format and a way to make a true batch of them, and open calls are lost all the same. Not built |
| A second process that holds the ring | Would save the packets too, but a kill of the control group takes both. Not built |
| **Count spans as they begin, in a file that is overwritten in place** | Chosen. One small write for each block of packets. The same run gives 30,000: 29,250 stored and 750 `agent_crashed` |

The loss goes on the *new* stream's account. On the old one's it would have to be reconciled with whatever the cluster last heard, and
files that a power loss brings back would count stored spans as dropped. Packets that the kernel had not handed over, the last 20 to 40 ms,
were never spans, and only the gap covers them.

## The greeting

A host's addresses came with its first batch, so a late agent's host passed for one with no agent. Addresses in the shipment would have
changed the wire format, which old nodes refuse. An empty batch with the lowest watermark is one that every release takes, and since it claims
nothing about time it may pass a backlog. It gets one turn only: under push-back it would otherwise hold up older batches that the cluster
would take. A replay to a node of `5aeb9ab` gave the same 472 traces, with the same reasons, with and without it.
