# Copying blobs as changes

## The problem

On the worst day at a fifth of the fleet, a span cost 246 bytes between nodes. It must cost at most 190. [The earlier account](bytes-between-nodes.md) put checkpoints at 16 bytes.
Sorting the nodes' blob files by kind showed twice that, in a run of two nodes with 144 hosts:

| Part, for six nodes | Bytes a span | What it holds |
| --- | --- | --- |
| Log objects, two copies | 85 | Of 45 in an incident: ended rows 20.8, open rows 13.6, names, shapes and peers 5.0, facts 3.6 |
| Assemblers' messages | 65 | |
| Segments, two copies | 46 | |
| Checkpoints, two copies | 33 | Models are about 70%, and calls that were given up as much as 35% |
| Receipts, catalog, queries, repair | 17, as the rest | |

Both large parts repeat themselves. Of a batch's open rows, 79% were open in the batch before. And **68% of its ended rows go on exactly where an earlier request on their connection ended,**
which I had not expected. That is the simulator's traffic, whose requests fill their connections' bytes exactly. Over TLS such a row would cost a byte or two more.

## Where to take the repeats out

| Place | For it | Against it |
| --- | --- | --- |
| In the agent's format | The check, the decoder and the disks gain too | The spool, a next owner, the live pipeline and a write-off all need each batch to stand alone |
| In the stored log object, with a whole batch every 2 s | The other holders decode nothing | A lost blob takes later ones with it, and trimming must keep the bases |
| **Only while a blob is copied** | Nothing stored changes. The writer's checksums prove the result, and any failure costs one more request | Three nodes do the work, and a writer must keep to its partners |

## How

2,120 pairs of neighbouring batches from a live run of `production --probes`, half of it in an incident. They take 43.9 bytes a span. Times are ns a span on a crowded machine,
where checking a batch took 58 to 70. Those of LZ4 and zstd are through Python, with a new context for each batch.

| Against the host's last batch | Bytes | To write | To apply, on each of two nodes |
| --- | --- | --- | --- |
| LZ4 with a dictionary | 38.2 | 280 | |
| zstd with a prefix, at levels -1, 1 and 3 | 33.5; 29.9; 27.4 | 400; 480; 810 | |
| Rows by earlier rows, as first written | 22.4 | 150 | 133 |
| The same, with the changes to the reader below | 22.4 | 133 | 115 to 129 |
| Then zstd -1 over a log object's changes | 20.1 | 41 more | 9 more |
| **Or zstd 1** | **18.8** | 54 to 77 more | 30 more |

Byte matchers lose because a row's indexes and its start differ from batch to batch, so each repeated row costs a match. They cannot add a size to a sequence number either.

So 50 bytes cost about 490 ns on that machine, or 3% of a span. Sending them had cost about 2% on one machine, by estimate from the profile, and more on a tunnelled network.
Half of the time is reading the two batches. Keeping each host's last batch as rows would save about 100 ns, for a cache on three nodes. It was not built.

Two finds speed up every reading of a batch. A look at a number's first byte made the compiler load its word in four pieces, and an index now has a path for one byte.
Together they took the check from 69 to 58 ns. And in a live profile, 52% of the decoder's samples were at one store, which waited for a new list that was in no cache. It now asks ahead, which was not timed by itself.

## Models

Every checkpoint held every model, as saved within 4 s. Now a host's models are compressed once, are a part of their own, and are not sent again while they are the same.
They are saved every 4 s only while the host's links are in doubt. After a doubt or a new process the interval doubles, to 32 s. A hand-over always saves them.

So after a loss a next owner may begin with a calm host's models from half a minute before. Its matcher then meets any change since as a sudden one, as the lost matcher did.
A blob of models by itself would also spare the disks, but needs its own life in the catalog.

## Keeping to one set of nodes

Changes help only a node that has the earlier blob, so both series go to one of the writer's four sets. It is the same set for all writers, or some nodes would get several writers' copies and others none.
Three of six nodes now hold all copies of some log objects in 6 ways of 20, where it was 18. A lost node's log objects are read from two nodes, where it was all five.

**The set was chosen after a test failed.** `out_of_reach.rs` pauses nodes 2, 3 and 6, and demands that some blob is then out of reach. With the first set none was, and its neighbours passed without testing anything.
The fourth set puts a writer's log objects and checkpoints on just those nodes, so the tests stand as they were. They lean on that choice and on node 1's being the leader.

Choosing the three by a log object's holders was tried first, and could only pause the leader too. Then an acknowledgement took 8.7 s, and two traces said `agent_late`.
It also took 8.8 to 9.0 s on three seeds with the blobs taking turns as before, so that wait is older.
It was traced later. An agent asked three nodes at once, and if those were the paused ones it waited out their time limit of 4.5 s: in 9 of 16 runs. After a slow answer, as in an election, that limit doubles, which fits the 9 s but did not come again.
An agent now asks more than half of the nodes, and first the one that answered last.

Taking turns by a blob's number put every second blob on two sets only, once a series took the numbers between. Each round of turns now begins one set further on.

## Result

| Six nodes at `--scale 0.2 --probes` | Before | With the changes, but without zstd over them |
| --- | --- | --- |
| The worst day, one run on seed 7421 | 244 to 247, on other seeds | 190 |
| Of that: log objects and checkpoints | 120, their whole size in the same run | 60 |
| Messages; segments; repair after the leader's loss; receipts | | 67; 54; 5; 4 |

Messages are now the largest part. By counting their fields, numbering the peers would save 3 bytes and shorter serial numbers 2. Neither was built.

With zstd over the changes, three runs of `ba345d30` on seeds 7431 to 7433 took 186, 182 and 182 bytes. They include 1.7 for segments' timings, which came meanwhile.
**No gain in CPU shows.** The run on seed 7421 did 64,400 spans per CPU second, within the 60,900 to 68,200 of before, and the later three ran on a starved machine.
Two of those had 81 and 232 late traces, which were not traced. Older models after the leader's loss, and its log objects being on only two nodes, have not been ruled out.
