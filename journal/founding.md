# Founding by an order, and trusting a disk

## The problem

Empty founders founded a cluster whenever all of them answered and no member called. New nodes and nodes that have lost their disks look alike, so three
guards had grown around that: a pause to listen for members, the leader's calls to absent founders, and later nodes listed in `node-1.toml`. An expected failure still
showed a second history. No guard can close it, since a founder that is cut off has no evidence at all.

## Where the order can live

| Option | Why not, or why |
| --- | --- |
| A key in the node's file | Files are copied to replacement machines, and kept in configuration management. The order would never be spent |
| A mark in the data folder | That is what gets lost |
| Only a command | Right for real clusters. But a trial on one machine, and every script that starts nodes on loopback, would need a second step for no gain |
| **A command, and an order beside the file where the file cannot have travelled** | Chosen |

`init` leaves `node-1.found`, which names its own inode and time of birth, so a copy is no order. The node deletes it before it founds. A file without credentials is for loopback, and is
its own order until `node-1.cluster` lies beside it. A crash between spending and founding leaves a node that waits for the command, which is the safe side.
The old guards stay, now only against an order that is given by mistake.

The price: a script that copies files to machines needs one more line.

`node-N.cluster` also holds the cluster's origin, for files that have none. A node that has neither, and finds a one-node cluster on its disk that it neither founded nor joined at this address, waits and
says which line would let it in.

## A restart beside a lost voter

Every start distrusted the disk, so with one of three voters gone a restart of another stopped the cluster.

| Option | Verdict |
| --- | --- |
| A setting to trust disks | An option closes nothing, and whoever sets it loses data at a snapshot's revert |
| Trust the disk if the boot id is the same | A volume or a folder can be rolled back under a running machine |
| Let the surviving voter vouch | It may be the one that lacks the last entry |
| **A high-water mark in the machine's memory** | Chosen. It is written before any answer, and a disk's rollback does not reach it |

A first run on an old disk must erase the mark, or it could grow past it and vouch for a second run. `nor_can_one_whose_disk_is_rolled_back_while_its_machine_stays_up` holds that,
and 60 seeds of the random faults now kill processes in place of machines.

## What stays

**A reboot beside a lost voter.** Of voters A, B and C, A is gone and B has rebooted. In one world A and B had committed an entry that C lacked, and B's machine went back to a snapshot from before it.
In the other there was no such entry. B and C hold the same bytes in both. Going on would lose acknowledged data in the first, so the cluster waits, and the override is the operator's word for the second.

**Every copy rolled back.** A cluster that was stopped at noon, and one that ran until one o'clock and then had its disks set back to noon, are the same bytes. The second is also what restoring copies of
the folders is. Only agents know better, and the ledger counts what they report as `missing_after_acknowledgement`.

## Nearby faults

- **An override removed a running node** whose one answer was lost. It now asks the silent four more times. A node that is still left out sees a member whose log has been through more overrides than its own,
  and starts again as a new one. A majority that was left out does not, since its logs hold what it acknowledged.
- **A minority that could not call the leader** stayed out. Handing over the lead for one node would let any bad link move it, so that node sends its requests through a member that reaches the leader.
- **An acknowledgement took 4.52 s after a zone of nine nodes was lost.** The suspect was the election, as the leader was among the lost. But 4.5 s is the time limit of an agent's first request: it asked at most three nodes at once,
  and a zone had three. One agent in 28 of a lost node draws the two others. Founding by an order shifted the seed's timing and hid it, without mending it. An agent now asks more than a third of
  the nodes, unless answers were slow before.
