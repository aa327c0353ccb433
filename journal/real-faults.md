# Faults on real processes

## Why a second rig

The simulation replays a seed, but it has no kernel, no TLS, no HTTP and no scheduler, and its disks are as slow as we
thought to make them. So the same checker also judges real node processes, through the public API alone.

It is in two parts. The **witness** ships and reads, and causes nothing, so it runs unchanged against separate machines
whose power someone else cuts. The **scenarios** start nodes on one machine and cause the faults beside it.

| Choice | Alternatives | Why |
| --- | --- | --- |
| A network namespace for each node, and nftables | A proxy on each path | A proxy ends TCP, so a cut would look like a reset or a stall. Dropped packets give real retransmission back-off, and need no change to the nodes' addresses. It costs root |
| A slow node is stopped and continued | `netem`, cgroups | Needs nothing from the kernel. The one we tried had no `netem`, so slow links are tested only in simulation |
| Only the promises pass or fail | Limits on recovery time too | The same kill gave a longest acknowledgement of 1.8 s alone, 29 s beside 34 other clusters, and 103 s on two shared cores. A limit would measure the machine |
| Each script checks that its fault was felt and mended | Trusting the verdict | A cluster that never repaired a blob, or never took a node back, would keep every promise |

Agents crash by being dropped inside the witness, with their spools in real files. They are not separate processes.

## The rig's own mistakes

- **One disk for a hundred nodes.** In the first run, syncs stalled so long that a kill took 15 to 30 s to end its
  process, and some faults came after the load. Data moved to memory. That loses nothing here, since killing a process
  does not lose unsynced writes anyway; power loss is for the simulation and for separate machines.
- **A thread for every core, in every node.** The load average passed 2,000, nearly all of it pool threads that yielded
  to each other. We first blamed the disk for this too, and it stayed when the disk was gone. Nodes now get three threads.
- **Paused nodes died of a hang-up** when the shell that had started the rig ended. Each now has its own process group.
- **Damaged blobs that were never repaired** looked like a bug in scrubbing. They had never been committed, and went
  with their generation up to three minutes later. That wait is why this scenario can be the longest.

## What broke in the product

### A complete trace appeared after its 10 s

The accidental disk stalls of the first run found it: 7 traces, marked complete, were still absent 10.4 s after their
roots ended. A trace is published by a pulse, and is stamped with that pulse's time. But an entry gets its time when
the leader appends it, and is seen only once it commits. We had allowed 0.5 s for that. Meanwhile reads were answered
promptly and correctly from the commits so far, because confirming a leader needs no disk.

| Option | Verdict |
| --- | --- |
| A wider margin | Any margin loses to a longer stall, and marks more traces late on healthy clusters |
| Stamp with a later entry | That entry's commit can be slow too |
| Every read waits for all appended entries | Correct, but under load nearly every look-up would wait for a sync |
| A read waits for them only if the leader's newest applied entry is over 250 ms old | Chosen. Otherwise all that it misses is younger than that, and so inside the margin |

A cluster whose disks stall now fails reads where it used to answer without the trace. Only the last option was built.

### The wrong node was evicted

Logs of a leader's kill showed views of 3, 2, 1 and 2 workers, where 3 and 2 were expected. Only one survivor had yet
complained of the dead node, so both ends of that path were equal suspects, and the tie went against the complainer. One
node of three then linked every host again. No promise broke, so only reading the logs found it. A node that has stopped
pulsing is now the first suspect.

### Losing every copy of one blob stopped the cluster for good

Found by reading, while writing down what an operator should do. After two lost disks and the override, linking waits
for the missing blob, ingest pushes back once linking is 12 s behind, and no command helped.

| Option | Verdict |
| --- | --- |
| Skip lost blobs automatically | Turns a disk that is unmounted or a node removed by mistake into a loss that nobody chose |
| Skip only the lost batches | Without a lost receipt or checkpoint, nobody knows which spans are in traces already, so some would be stored twice. Raw batches alone could be skipped exactly, with a second recovery path that would almost never run |
| An order that gives up all pending spans and starts every host afresh | Chosen: `cluster write-off`. It is one catalog entry, and the count is exact |

It gives up more than was lost: whatever ingest took until it pushed back. The spans are counted as dropped, with their
own reason, so the ledger's two sums keep their form.

## Not covered

Clock jumps, power loss and a two-minute stall of storage are tested only in simulation. The busy scenarios carry 56,000
spans a second, under 2% of the target fleet.
