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

## Not solved

- While a checkpoint's holders are all down and still members, the feed is kept. That takes two failures at once.
