# A lost checkpoint

## The problem

A checkpoint with no copy left stopped its hosts, and kept the feed from its position on: every host's packs, for as long as nobody ran `write-off`. A simulated test showed the feed untrimmed.

## Options

| Option | Result |
| --- | --- |
| Release the packs that only other hosts need | Not built. Every pack has batches of the waiting hosts, which were acknowledged |
| Leave those hosts' batches in their spools | Not built. It trades the cluster's disk for spans that agents drop |
| Keep the checkpoint before it too | Not built. Two disks that are lost together can take both |
| Write the checkpoint off by itself. **Taken** | The hosts go on from their packs and the stored traces, as after an order. Packs are kept for 10 minutes at most |

It is done only when no member has a copy, up or down, and no loan is open. So it gives up nothing of which a copy is left: only models, and the spans of requests over 12 s long that the checkpoint
itself held, which are counted. The wait is for a node that an override took for dead, and that joins again with the blob.

## Who needs to wait

A shorter wait for all would give up acknowledged spans that a node may still bring back, as when it was started on the wrong disk. But only long requests' spans are in a checkpoint alone.
So from level 5 a checkpoint says which groups have any, and the others go on after 45 s (A69). That is done only while nothing but checkpoints is lost: without some packs or traces a write-off gives up pending spans too.
Its test then showed that hosts which go on after a write-off passed for late agents, since their batches were dated against the present horizon. They now go by the first pack that is read.

## Hosts that have left

Every checkpoint had the books of all hosts of the last 30 days, at 4 kB each (K953). With 2,400 that had left, an idle cluster wrote 3.4 MB a second.

| Option | Result |
| --- | --- |
| Drop dormant books' fingerprints, and compress | Not built. The cost would still grow with every machine that has left |
| Keep the last checkpoint for a group that has not changed | Not built. At full size nearly half of the groups have a living host |
| A blob of dormant books, which checkpoints name and correct. **Taken** | 0.14 MB a second |

That blob is written again when the books and corrections that checkpoints have carried since add up to its own number of books. So it needs no interval, and costs at most twice the best one.

## Not solved

- While a checkpoint's holders are all down and still members, the feed is kept. That takes two failures at once.
