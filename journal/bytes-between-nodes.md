# Where the bytes between nodes go

**Problem.** A span must cost at most 180 bytes between nodes. `f070e7d` took 267, and `106fbe95` takes 286 on the worst day with probes. **The aim was missed here.** [Copying blobs as changes](copying-changes.md) came later.

Three nodes of `106fbe95` with two calm cells of `production` and probes took 234, in one run of 12 s. Every blob goes to two other nodes.

| Part | Bytes a span | Floor, estimated |
| --- | --- | --- |
| Packs | 2 x 40 | 2 x 23: each ended span once, with no names |
| Segments, taken as the rest | 2 x 27 | 2 x 23, as they are kept |
| Merges | 2 x 11; 2 x 18 and 2 x 32 in two runs of one cell | rare |
| Checkpoints | 2 x 8 | under 2 |
| Receipts | 2 x 2 | |
| Letters | 54 | |
| Catalog and queries | 4 | |

Of a pack's 40 bytes, ended rows take 21.8, open ones 9.9, names and shapes 4.8 and facts 3.2. There are 0.6 open rows for each ended one, and **78% of them were open in the batch before.**
Only 8% of ended spans were ever listed. Models are 69% of a checkpoint.

| Option | Saves between nodes | Outcome |
| --- | --- | --- |
| Compress checkpoints with zstd | 14, in one pair of runs of one cell, merges aside | They shrink to 46%. It is one call, which reshuffles every seed of the simulation |
| Compress packs with zstd | 9 at 100 ns a span, or 11 at 220 ns | Too dear beside 1.5 µs. Its long window adds 0.3%, so repeated rows cannot be left to it |
| Open rows and names as changes from the batch before | About 28, estimated | Not built. A batch would no longer stand alone, which the spool, an agent's rollback, a new linker, the express lane and a lost pack all assume |
| The same only while a pack is copied, against the host's batch in the peer's cache | 17 to 28, estimated | Not built, and the likelier way: nothing stored changes, and a peer without that batch is sent the plain pack. A writer's packs must then stay with one set of nodes for some seconds |
| Models in a blob of their own, every 30 s | About 10, or 4 beside compression, estimated | Not built. An heir in an incident would begin with older models, which needs measuring first |
| Two copies of packs | 40 | Rejected. Five nodes would no longer go on without two |

So packs and checkpoints can give about 45 of the 106 that are needed. The rest must come from merges and letters.

## Their CPU

At full size, the threads for sockets and files take 11.4% of 20 µs and the catalog's 3.3%, with no symbol over 1.5%. The batch codec takes 1.6%: a row costs 85 ns to check and 90 to decode, in an optimised build with debug assertions.
With six nodes on one machine, syncs took 2.3%, opening files 1.2% and sending 3%. So appending in place of making files would gain 3% at most there, and less at the peak. Nothing was changed.
