# Export: pages with a cursor, pulled by the client

**Problem.** Export must give each trace once while nodes die, and its cost on the nodes counts against 13 µs a span.

**Pages, not a stream.** A long response that breaks off looks like one that ended, and its place lives in one node. A
page is either whole or asked for again, and its cursor names a place in the catalog's order of commits, which every
node shares. Only an explicit "caught up" ends an export. With one of three nodes killed 10 s in, a run wrote 25,309,962
spans, the ledger's count exactly, and no trace id twice.

**Two encodings.** Both are served. For the same page of 50,000 spans, 20 times over, from `reqpath view`:

| page format | server CPU per span, 3 runs | bytes per span |
| --- | --- | --- |
| JSON Lines | 2.14 to 2.26 µs | 434 |
| postcard | 0.59 to 0.61 µs | 152 |

JSON would take a sixth of the cluster's budget, so `reqpath export` asks for postcard and formats on its own machine
(2.9 µs a span). The price is that client and node must be of one version, which the media type checks. JSON stays for
everyone else. Shipping the store's own segments would be cheaper still, but filters would move to the client; untried.

**OTLP is a client too,** not a stage in the node. A stage would need an owner, a place in the catalog, and a queue for
when the collector is down. As a client it has the store as its queue, and a slow collector costs the cluster nothing.
The price is one more process to run, and one process's throughput; filters can split the work.

OTLP says not to retry most errors. Followed to the letter, an expired token would discard the whole backlog at full
speed. So errors that concern the credential, path or format stop the export with its cursor in place, and only those
that concern a batch are counted as lost. A relative `--since` is fixed in the state file, since taking it anew after a
restart would skip what became final meanwhile.

**Sparse pages.** A page took as many segments as would fill it if every trace passed the filter. One long request in each commit makes all
segments overlap a narrow range, so such an export got a segment or two a page. Each page also scanned the whole table for
thinned segments. A page now goes on in up to four rounds, each eight times wider, and the scans use the table's summaries (`b848f8b`).
Five seconds out of 1,000 such commits took 152 pages, and now take 5. Every overlapping segment is still opened. Fixed larger pages
were not built, since a dense range would then decode many pages' worth in vain.

**A cursor from before a restore.** A restored cluster uses sequence numbers again, so an older cursor skipped that many new commits, silently once the
cluster had passed it. The docs only said to drop the cursor.

| option | why not, or why |
| --- | --- |
| The restore takes a new cluster id, which cursors carry | a restore is unpacking a folder: no command runs, and the nodes cannot tell it from a restart |
| A hash of the commits so far | tells that histories differ, but not where they part, and merging erases the commits |
| Sequence numbers leap with the clock at each outage | nothing is skipped, but the follower is not told that what it has is gone |
| The cursor is dated, and the table notes when it stood still (built; last at `5ea3ba6`) | right for one restore under right clocks. It skipped traces under an earlier clock, and after two restores |
| The cursor names the stretches between restarts that its history went through (chosen) | needs no clock to be right, and holds for any number of restores. A cursor grows to about 300 characters |

[K6](bugs/K6-cursor-after-restore.md) has both. A cursor of an earlier release names no stretch, and gains them with its next page.
