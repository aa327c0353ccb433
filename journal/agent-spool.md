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
| A cluster that has forgotten the stream | a durable alias: a new id, with numbers and counts offset | Rewriting the spool needs room, and is not atomic. An alias kept only in memory doubles spans after a crash |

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
