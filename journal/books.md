# Hosts' books belong to their owners

**Problem.** In `5aeb9ab` the catalog held every stream's next number, every host's counts and every batch's place. Each shipment
was an entry in the one log, and each node applied all of them: 9,600 batches a second at the peak, and ten times that on 60 nodes,
on every node. By one estimate the leader of 60 nodes sends 270 MB/s of log alone.

## Options

| | an acknowledgement needs | when a node is lost | verdict |
| --- | --- | --- | --- |
| A. As before | an entry for each batch | nothing moves | Work on every node grows with the fleet |
| B. A log for each node, outside consensus | two copies | its log must be sealed by agreement before anyone reads past its end, and readers must find every log's end | Acknowledges during an election. But the sealing is a second protocol with its own traps |
| C. An entry for each pack | two copies, and one small entry | nothing is in doubt: a pack is in the feed or it is not | **Chosen** |

I chose on paper and did not build B. With C a node commits at most 12 packs a second, and 5 in a large cluster, whatever the number of agents. The price is that
an election still pauses acknowledgements. On six machines with the leader lost, the longest took 1.7 s, against a goal of 0.5 s that only B can meet.

A pack describes itself, so the catalog need not know what is in it. Each host's owner folds the packs into that host's *book*: it drops repeats, numbers
the spans and keeps the account. The fold is a pure function of the feed, so whoever takes a host over gets the same book from
the last checkpoint. The status asks the owners, and works out the books of one that is away.

## What follows

- A node can no longer refuse a batch as out of order, since it does not know the order. It takes it, and the owner drops the repeat.
- Writing off a lost pack gives up the batches in it and nothing else. Before, the feed was cut at that place, and every host's pending spans went with it.
- The catalog of `5aeb9ab` is replayed by the old rules in `catalog/src/released`, and turned into books once.
- Hosts are linked each by itself, with no barrier between them. The cut in effort that a whole node made when it trailed is gone, so links
  no longer depend on what else the node has to do. That has a price: saturated, `5aeb9ab` did 82,000 spans per CPU second on `marrowgate` with 97.8% of links right, and this does 62,600 with 98.1%.

## A lost receipt or checkpoint

**Problem.** Writing off a pack cost only its own spans, but writing off a receipt cost every pending span of every host whose owner had not read it, since
nobody could tell which of them were in traces. A checkpoint cost all that its hosts had pending.

| option | why not |
| --- | --- |
| Each receipt repeats the last | A writer's blobs share their holders, so the same two disks take both |
| Put the receipt in its segment's blob | Merging releases that blob while the feed still needs it |
| Keep two checkpoints | The same holders again |
| **Look in the traces** (chosen) | It costs nothing until the day comes. The new owner reads the segments of that commit, and marks the pending spans whose ids it finds |

After a lost checkpoint the feed still holds every batch that it named. They get new ordinals, and the traces again tell which are sealed.

In the simulation, with every node killed and one such blob removed from all, six seeds lose no span. I expected none for a checkpoint at second 15 too, and two were lost: calls of a long
request, which the checkpoint held itself. If the receipt's own traces are lost with it, their pending spans are linked again, and the ledger takes them off its losses. Where those traces have
expired, or a lender still goes by the old ordinals, the spans before are given up as they were.
