# Backing up a running cluster

## The problem

A whole backup needed every node stopped. The folder of one node in three lacked its last 3 s, since a blob is committed with two copies, and beyond three nodes no folder is whole.

A snapshot of the catalog and the blobs that it lists are a consistent cluster, as after a power loss. The one difficulty is that blobs go 5 s after their release, and packs, checkpoints and small segments
are released within seconds.

## Keeping the blobs

None of these but the last was built; they were weighed on paper.

| Option | Verdict |
| --- | --- |
| Export the traces, and import them | Decodes and encodes every span, and loses the ledger, the roll-ups of thinned traces and the cursors |
| Copy, take a new snapshot, copy the difference, until one is whole | The last round must take under 5 s, so it never ends on a slow link |
| Each node stops removing files for a while | Forgotten at a restart, unknown to repair and drains, and it would keep every new pack too |
| Stop merging and retention | Packs and checkpoints would still go |
| **A lease in the blob table** | A released blob simply stays in the table, so reads, repair and drains need no change |

A lease that kept all released blobs would grow with ingest. It keeps only generations that were open at the snapshot, which takes one number for each writer. Fixing those numbers as the lease begins would
miss a generation that opens before the snapshot is taken, so a lease covers everything until its first renewal. For the same reason each attempt to begin draws a new lease.

It is a new command in the log, so a backup needs feature level 3.

## Who copies

Nodes could write to a store side by side, but then they would need its keys, and a folder would have to be on every machine. The command pulls from all nodes in turn, 32 blobs at a time. So one machine's link is the limit:
six hours of the target's peak are 1.7 TB, or 23 minutes at 10 Gbit/s by arithmetic. Blobs never change, so later backups to the same place copy only new ones.

## Restoring

Writing data folders offline would need access to every machine, and the old number of nodes. Instead the snapshot founds a cluster in which no blob has a copy. Its nodes start their blob stores and nothing else, and
the command asks which blobs lack copies and sends them. That makes it resumable with no state of its own, and placement, zones and S3 are the ordinary put's.

The restored cluster has a new Raft identity, new node ids and a new folder in the bucket, so an old disk cannot join it and it cannot sweep the original's objects. It keeps the id that cursors carry, or every follower of the export
would be refused as another cluster's.

A place takes only one cluster's backups. Otherwise a nightly job would make an empty successor's backup the newest, on the very night when the real one is needed.

## A wrong turn

The export asked for the cluster's id from inside a read of the catalog. That had been harmless, but the id that a restore keeps is in the catalog, and a second read waits behind a waiting writer, which waits for the first.
Every test passed, the simulations having one thread, and so did the upgrade check. A backup under `bench` at 62,000 spans a second showed 1,857 blobs short of copies. The lease was suspected first, and then the busy machine, since the next run was clean.
But two of five nodes then fell silent in a run with no backup at all. A nested read now fails in tests, and is safe in a release.

## Figures

Five nodes with TLS on 8 shared cores, under that load. A backup was paused for 35 s after its first blob, and went on with one node frozen. The restored cluster exported all 3,638,729 spans of its ledger, and all 48 failed traces from before the backup, unchanged.
On the idle cluster, 93 MiB took 3.2 s to back up, a second backup copied 252 KiB, and 61 MiB took 3.0 s to restore.
