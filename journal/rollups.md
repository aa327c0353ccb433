# Roll-ups for the first view

**The problem.** The first view must name the guilty service within a second, over 15 minutes and the 15 before: 160M
traces at peak. It refreshes every 3 s.

## Following timeouts

[blame.md](blame.md) has since replaced this.

A failed request's first failure is often "the call to X timed out", while the slow dependency is two calls deeper, in
a trace of its own that is sealed later and elsewhere. Pairing the traces would take a look-up for each failed request.
Instead each abandoned callee is tallied under its caller and method, with what it failed on or spent most time in. A
query shares a call's timeouts among those, up to eight levels deep, and never follows more timeouts than it has
callees for. In a live `marrowgate` incident at 2% scale (seed 77), that put 89% of failures and 90% of the added
time on the ledger service, which the workload had slowed.

That run also showed a fault: one example trace stood under five culprits, because a timeout's examples went wherever
any share of it went. A culprit behind a timeout now gets the abandoned callees themselves as examples (ba8b2f2).

## Adding up 750 segments

At peak a merged segment covers little more than a second, and has thousands of cells for each 10 s that it touches. We
expected merging to make sums cheap, but it cannot: the neighbours repeat the same cells. CPU for 15 minutes of peak,
made by repeating one merged segment 753 times:

| option | requests and failures | with services, edges and time |
| --- | --- | --- |
| sum every segment's pages (22ce676) | 0.8 to 1.3 s | 3.3 to 7.0 s |
| sum digests, each of 256 commits with the entry points added up (50e3217, chosen) | 0.07 s | 0.2 s |

With the first, one open browser would have taken three of the cluster's 40 cores. Repeating a segment flatters the
digests somewhat: a real run spans 20 s, so it has two or three times the time buckets that this one has.

Segments are no longer merged at the peak, and [searching.md](searching.md#the-overview) has what that changed.

Two other ways were dropped on paper. A cache of answers by minute is invalidated by every long request that ends.
A stored tier of coarser roll-ups needs its own entries in the catalog and its own expiry. A digest is named after its
blobs, so it cannot be stale, and losing it costs only time. Making one in the background costs about 2 ns a span.

## After a restart

Digests lived only in memory, so after a restart of all nodes the first overview of 15 minutes of the peak added up
12,600 segments: 18 to 29 s of CPU and 38,000 reads, more than the 4 s that a node's share may take. Making them sooner
could not help, since the work itself is that long, and a node that returns also has a backlog to link.

Each node now writes a run's five digests to one file on its own disk, and reads them back as it starts. Because a
digest is named after its blobs, the file needs no entry in the catalog, no copies and no trust: a checksum is enough.

| first overview, CPU of all nodes together | time | reads |
| --- | --- | --- |
| nothing kept | 18 to 29 s | 38,000 |
| 38 MB of saved digests, read in 65 ms (chosen) | 0.95 to 1.07 s | 957 |
| a running cluster, for comparison | 0.27 to 0.41 s | 36 to 212 |

What remains is the newest 312 commits, which have only short digests. They are shared among all nodes, so saving them
too, at sixteen times the writes, was not tried.
