# Freeing the names of departed pods

## The problem

A `Name` is a `Copy` pointer to text that lasts as long as its process, and every span holds several. A pod takes about 200 bytes of a table of 512 MiB.
So after 2 million pods every node refused new pods' batches, all at about the same time. A host's share was for life too, so one that runs a job a second was refused after two days.

## Options

Only the last was built. The others were weighed on paper.

| Option | Against it |
| --- | --- |
| Count references | A span is no longer `Copy`. Each copy makes several atomic writes, to lines that all cores share |
| Free what was not interned for a day | Caches, the catalog, the list of services and statics hold names without interning them again. One that is missed is a use after free |
| Handles with a generation | Safe for memory, but a stale handle in a cached dictionary is a wrong answer. And `as_str` can no longer give `&'static str`, which every crate relies on |
| Trace all holders | Every type that holds a name must take part, for ever, and all threads must stop for it |
| Scan the heap for pointers | Rust does not promise that a pointer is stored as one |
| Keep the table in a mapped file, and let the kernel evict it | Sound, and free for a span. But it only moves the growth to the disk, and a cold name stalls ingest on a read |
| **Start the process again** | Each node is away for a moment, once in a million pods |

A node already keeps nothing that it must save first, and already replaces itself after an override. So the only new logic is when.
Every node meets nearly every name, so their tables fill together. Turns by cluster time keep them apart with no message and no command, so it needs no new level.

Hosts' shares are now given anew each day. A flooding host can thereby fill half the table in about eleven days, and so restart each node that often. Before, it stayed refused for good.

## On real nodes

Three nodes took 280,000 names of 1 kB, and were left running until their first hour had passed. Under a light load they then started again 120 s apart, and were back after 0.6, 0.2 and 0.2 s.
The longest acknowledgement took 588 ms, and all 354,974 spans were in traces. None started a second time in the next round of turns. That is one run, at a load average of 50 to 120.

It also showed a cost. Those names were all routes, and they lay in the verdict's distant baseline, so the leader's looks for incidents kept one core busy for the whole hour.

## Not solved

- That run is no test, since it takes over an hour. The choice of the moment has tests, and the restart is the override's.
- A cluster of one or two nodes answers nothing during a restart. Agents spool meanwhile.
- An agent's own table is never freed. It holds only its host's names.
