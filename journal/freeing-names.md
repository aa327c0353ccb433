# The names of departed pods

## The problem

A `Name` is a `Copy` pointer to text that lasts as long as its process, and every span holds several. A pod takes 200 to 400 bytes, and `production` brings a million pods in 21 hours.
At first a full table of 512 MiB made every node refuse new pods' batches. Then nodes restarted themselves in turns, about daily, and a cluster of one or two was away meanwhile.
A question about 14 days meets 16 million pods, so reading could bring a restart on too.

## Options

The last two were built. The others were weighed on paper.

| Option | Against it |
| --- | --- |
| Count references | A span is no longer `Copy`. Each copy makes several atomic writes, to lines that all cores share |
| Free what was not interned for a day | Caches, the catalog, the list of services and statics hold names without interning them again. One that is missed is a use after free |
| Handles with a generation | Safe for memory, but a stale handle in a cached dictionary is a wrong answer. And `as_str` can no longer give `&'static str`, which every crate relies on |
| Trace all holders | Every type that holds a name must take part, for ever, and all threads must stop for it |
| Scan the heap for pointers | Rust does not promise that a pointer is stored as one |
| Keep only a hash of a pod's name and labels, with the text in a cache that each batch and page renews | A span that outwaits its entry, as in a long outage, is stored under no name. Hosts, routes and statements still grow. Every reader of a name or label changes |
| Start the process again, in turns | It worked: three nodes were back after 0.2 to 0.6 s, and lost nothing. But each restart is a lost seat, and a round of them takes 7 hours among 200 nodes |
| **Keep later names in mapped files, and let the kernel evict them** | The disk's use still grows, by about 400 MB a day on `production`, until the node next starts |

The files were first turned down, because they only move the growth and a cold name stalls ingest. But a node writes terabytes of traces in that day, and a cold name costs a few reads, once.
It is the only option that can never give a wrong name, serves every kind of name alike, and costs a span nothing.

## How it works

- A hash table in a file would be rewritten whole as it grows. So all names are in a trie with four branches, whose nodes never move. A new name reads about log₄ n nodes and changes one.
- Newer names lie deeper, so a search of the trie for the live fleet would keep several old pages in memory for each. A table of at most 900,000 names in use stands in front of it, and is emptied when it is full.
- The first 64 MiB stay on the heap. So a fleet with little churn never has a file, and the trie's upper levels are always in memory.
- Files are made ahead, off the path of any span. Without one, the heap and its limit serve as before.

`names_beyond_the_heaps_share_lie_in_files_and_are_neither_refused_nor_changed` takes more names than that limit, with no growth of the heap.
A real node took 210,000 pods with names of 900 bytes in 30 s, made four files, and exported every name right. It also held 5 GB meanwhile, against 4.5 GB before this change: about 21 kB for each pod that was just active, which is not its name and was not traced. No soak was run.

## Not solved

- Only a restart, such as an upgrade's, gives the disk space back. A host that floods names can add 28 MiB a day.
- A disk that fails to read a mapped page ends the node.
- Names that are all routes lie in the verdict's distant baseline. 280,000 of them kept a core of the leader busy for an hour.
- An agent's own table is never freed. It holds only its host's names.
