# Replicating blobs

**Problem.** Two synced copies before each acknowledgement, three soon after, and no lost or leaked file whatever happens
to one node. The catalog's load must not grow with each copy.

**One comparison in place of five protocols.** The obvious plan has separate messages for a third copy, a finished repair,
an inventory at the start, a damaged copy and a removal. Each could be lost or committed late, and so each needs its own
retry and ordering. Instead every node compares its disk with the table once a second and proposes the difference. A late
or repeated entry only makes a new difference. In the simulation, 300 blobs get their third copies recorded in under 30
entries.

The price is a scan. With 20,000 blobs on six simulated nodes, comparing and planning repairs took 7 ms of CPU a second
on each node, under the catalog's read lock. It grows with the number of blobs, so from a few hundred thousand on it
should follow a list of changes instead.

**Removal trusts only facts that cannot be undone.** A file goes if its number was admitted and is no longer listed, or if
its generation is closed. Both are final, so a stale table is safe and removal needs no barrier. Generations come from
the catalog and not from the disk, which may have been rolled back.

**A slow peer.** With five nodes, of which the writer's disk is stalled, one is paused and one is full:

| Policy | Slowest put, in simulated time |
| --- | --- |
| Replace a node when its request times out (tried by making the patience 100 times as long) | 4.0 s for the first |
| **Ask one more after 200 ms, doubling, and put slow nodes last for 3 s** | under 0.65 s |

Asking all nodes at once was not tried: it doubles the bytes in a cluster of six.

**A damaged copy is kept.** Deleting it and repairing as for a lost one is simpler. But a passing I/O error would then
destroy a sound copy, and three copies with one flipped bit each would destroy the blob. Rewriting piece by piece mends
that case, and a test shows it.

**Large blobs are pulled.** Nodes share one connection for blobs, so a 256 MB message would hold up acknowledgements for
as long as it takes to send. Above 16 MiB the receiver reads 2 MiB pieces, with the code that repair uses.

**S3 is one more holder**, with a reserved id, so puts, reads and removal keep their rules. Two clusters on one prefix would
each see the other's names as closed generations and delete them, so each has a random folder. The library's default
client asks a metadata address when keys are missing, so the keys are required.

**Where the CPU goes.** In a profile of the `blob_cost` example, 58% was the kernel clearing pages that the virtual machine
touched for the first time, and 13% was creating files on ext4. Checksums did not show. The cache of recent writes went
from 128 to 64 MiB for that reason; no gain from this was measured, as runs differed threefold.

**Evidence.** 2,000 seeds of the fault simulation passed, and none found a fault, so the tests were checked with planted
bugs:

| Planted bug | Tests that fail |
| --- | --- |
| One synced copy is enough | 3 |
| A blob is removed before its generation closes | 3 |
| Checksums are not compared | 6 |
| Missing copies are not reported | 2 |
| No second node is asked until the first times out | 1. The read test missed it, because its paused node was never first in line; it now pauses each in turn |

With real processes and MinIO frozen for 125 s under 140 s of the `shop` workload, all 163,476 spans were stored once and
the ledger added up.

**Two wrong guesses.** `blobs_short_of_copies` counted new blobs whose third copy was not yet recorded, so a healthy
cluster showed 38 of 197 and its alert never cleared. And the S3 check first expected the bucket to equal the catalog
within 90 s. It never does: an idle cluster writes checkpoints, and puts that time out in a stall land later and wait for
their generation to close.

## Upkeep with a large table

Repair and the comparison of disk and table each read the whole table every second, and commands wait while it is read.
That was cheap until large segments were no longer merged, which makes 6 hours at the peak over 300,000 blobs. With
403,200 blobs on six simulated nodes, timing one node's reads of the table on a loaded machine:

| | Table held, each second | Longest hold | Totals for one status |
| --- | --- | --- | --- |
| All of it, every second | 165 ms | 154 ms | 87 ms |
| The recent blobs and a slice of 8,192; totals kept by set of holders | 9 ms | 6 ms | under 1 ms, and a look at the recent blobs |

Scanning everything less often would have been simpler, but a new blob's third copy would then go unrecorded for most
of a minute. With slices, "fewest copies first" holds only within a slice.

## Moving old blobs

A new node copies the blobs for which it ranks among the first three, and the existing rule for surplus copies removes
the rest, so nothing new has to be safe. The first version moved whenever a node held under 90% of its share. The chaos
test then ended with a move under way five minutes after the last write: we take it that the nodes that gave had fallen
below 90% in their turn. Moving now starts at 50%.

## Repair against ingest

Where sending a byte costs 20 ns of CPU, repair at its 64 MiB/s takes 1.3 cores of each node, just when the cluster has
lost one. A lower fixed rate would leave a terabyte short of copies for hours even at night. So repair gives way when
linking falls behind or blobs are slow. Last copies do not, since losing them is worse than being late.

## Two copies for short-lived blobs

Batches, receipts and checkpoints live for about 15 s, and the promise needs only two synced copies. Leaving out their
third would save at least 22 bytes a span on the network, about 0.5 µs at 20 ns a byte, and repair would still add one
after a minute. But five nodes can lose two and keep a majority, and linking would then wait for one of them to return.
We kept three copies, and did not build it.
