# Six hours and 14 days in the catalog

**The problem.** Every node lists every segment and blob. Traces become final sooner with five commits a second on each node, which makes
650,000 segments in six hours on 6 nodes, and 6.5 million on 60. Past 400,000 every byte was merged once more: 45 bytes a span between nodes.

## What broke

`measure_retention` builds the real tables for six hours of the peak and 14 days of thinned segments. One thread's CPU time, on a busy machine.

| | 6 nodes, before (9c9598b) | after (faa8e00) | 60 nodes, before | after |
| --- | --- | --- | --- | --- |
| memory on each node | 326 MB | 38 MB | 3,235 MB | 356 MB |
| the catalog is held for a plan | 172 ms | 0.6 ms | 1,540 ms | 10 ms |
| the plan itself | in that | 4 ms | in that | 51 ms |
| a snapshot | 40 MB | 25 MB | 393 MB | 248 MB |
| writing it, reading it | 0.9, 1.1 s | 0.11, 0.08 s | 14.7, 15.6 s | 1.1, 0.8 s |
| choosing the segments for a look-up | 0.35 ms | 0.28 ms | 3.2 ms | 3.4 ms |
| for a search that finds nothing in 15 minutes | 4.6 ms | 7.4 ms | 61 ms | 79 ms |
| for a roll-up of 15 minutes | 2.4 ms | 6.5 ms | 23 ms | 53 ms |

We had expected queries to break, and they did not: the last three rows were fine, and unpacking makes two of them slower, though now outside the
catalog's lock. Control traffic does not grow either, since a snapshot is sent only to a node that has fallen behind. What broke was memory, and the time for which
the catalog is held, since acknowledgements wait for it. Reading the code found five more costs that grew with retention. They were reckoned, not measured:

| cost | now |
| --- | --- |
| Warming copied two hours of segments every 5 s: 300 MB on 60 nodes | It passes runs, and remembers those that are done |
| Two hours of digests are 225 MB on a node and the cache has 128, so warming would have made them again for ever | Each is made once, and read from disk on a miss |
| Every node read every segment's list of names, at most 2,048 in 30 s: on 60 nodes it would never catch up | A run's names are one of its digests |
| Thinning read whole segments, mostly over the network: 7 to 14 bytes a span, once retention is reached | It reads rows, roll-ups and the failed traces |
| The sweep of an S3 store listed all of it every 15 s, and past about 5 million objects would run out of time and remove nothing | Recent objects, and a slice |

## Options

| option | for | against |
| --- | --- | --- |
| Merge once, to 32 MiB or more | it existed; 210,000 segments on 60 nodes | 45 bytes and about 0.3 µs a span, against targets of 150 and 4 |
| Each writer lists a minute of its segments in a manifest blob, which owns them (on paper) | the catalog shrinks 300 times | manifests overlap in the order of commits, which exports and thinning rely on; repair needs the manifest to find the blobs; a lost one loses a minute |
| A manifest for each 256 commits (on paper) | keeps the order | the blob table stays as it is, and each query gains a read that can fail |
| Keep every row, packed (chosen) | no new stored object, message or way to fail | still linear: 55 bytes a segment on every node |

A run of 256 commits is packed with the segments' own integer packer, in records of one width, so that a peer finds its four segments of a run without
unpacking the others. Blobs share their lists of holders. The limit moved from 400,000 segments to 8 million: 7 hours on 60 nodes, or 3 days on 6. Beyond
that merging starts again. At 200 nodes it would start after about two hours, so that size needs fewer commits a node, or the second option.

With rows this cheap, the only reason left to merge is a small commit's dictionary. Commits of 200,000, 100,000, 50,000 and 15,000 spans take 14.7, 15.2, 16.1
and 19.1 bytes a span, all under the target of 25. So the size that is left alone fell from 1 MiB to 256 KiB.

## A mistake

Searches then took up to 2.4 s on six machines, where they had taken 0.24. An empty search about the past asks a roll-up who was silent, and the benchmark had just begun to
ask such searches. A run's digest was used from 128 commits after its end. That had been 9 s and was now 4, less than the pause between warmings, so the query made
it, with 512 reads one after another. The wait is now a time, reads go 16 at once, and a deputy copies a digest instead of making it too. Separately, a search waited
once a second for the whole status, up to 0.3 s; it now takes the last one while that is renewed.

That ended the stalls, but left a p99 of 400 to 700 ms on those machines, with the decoding of rows leading the profile. Long requests make every segment of the next
seconds overlap a search's end. Rows are now passed over by their start, and a search begins with the segments that end nearest to it. Neither was measured by itself.

## Manifests, designed and not built

The catalog still grows by 55 bytes a segment: 40 in the segments' table and 15 in the blobs'. Moving the first into manifests leaves the law as it is, so both must go.

| part | design | what stands in the way |
| --- | --- | --- |
| Segments | A full run that is over two hours old keeps its summary, its first and last segment, and the place of its rows in a manifest blob. A query reads those when it unpacks the run. Thinning first puts them back by a command | A write-off finds lost segments while its command is applied, when nothing can be read. A lost manifest loses 256 sound segments, and their blobs could never be released unless the run keeps their ids, at about 4 bytes each |
| Blobs | A writer's closed generation keeps only its sums by set of holders, and a manifest | A holder deletes whatever the table does not list. Repair, draining, leases and backups walk single entries, and each repair would rewrite a manifest |

With six hours kept, the limit of 8 million is reached only beyond about 60 busy nodes, and costs a merge, not an answer. That did not seem worth a new way to lose traces until both halves can be put through the ordeals together.
