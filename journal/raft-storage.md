# Raft's log, snapshots and timing

## Problem

The catalog takes up to 500 KB/s of commands and holds up to 50 MB. Every acknowledgement to an agent waits for it, on
machines whose cores are all busy, and commits must resume well inside 3 s when the leader dies.

## The log

redb was the plan. It needs a thread and blocking calls, so it could not run on the simulated disk, where the faults
are. The log is small and only grows between snapshots, so it is one file of checksummed frames, held whole in memory
and written anew after a purge or any error. Segments would avoid that rewrite, but a segment that lost its end could
join old entries to new ones unnoticed; one file that loses its end is just an older log.

openraft stops for good at a storage error, so none is passed up. Writes are retried, and the node says why it waits.

## Snapshots

Measured with `cargo run --release --example load 6`, on a busy machine, with six nodes on one disk.

| Option | Cost |
| --- | --- |
| Encode the live state under its lock | Every command waits 134 to 195 ms on each node; 2 s once, with the machine at seven times its cores |
| Rebuild from the last snapshot and the entries since, on a copy | No lock. Each command is applied twice, and the state is briefly in memory twice. Worst commit 703 ms, and 999 ms with 3 failures and a change of leader in the overloaded run |
| **The same, at a threshold that differs from node to node** | Worst commit 290 ms |

The wrong guess was that the lock is all that can stall. Every node has the same log, so all reached the threshold and
wrote 50 MB in the same moment. The slow commits that remain still coincide with some node's snapshot, probably through
the shared disk. The machine was also quieter in the last run, and on 20 nodes the worst commit did not improve (690 ms
before, 830 after), so the gain is uncertain until it is measured on separate disks.

## Timing

An openraft follower waits out the leader's lease, which is the longest election timeout, and then a random timeout.
So 300 to 500 ms gives elections after 0.8 to 1 s, which real kills confirm. To keep that from firing on a busy machine,
Raft and its sockets have a thread of their own. It mostly sleeps, so the kernel runs it promptly: three nodes sharing
two cores with 16 busy loops held no election in two minutes.

Dead peers are found by the kernel (`TCP_USER_TIMEOUT`, 2 s) and not by pings, since a kernel acknowledges even when its
process is starved. After cuts of up to 20 s a node committed again within 1.5 s.
