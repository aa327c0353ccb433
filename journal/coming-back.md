# Nodes that come back with the wrong disk

## Problem

Raft assumes that a voter remembers what it synced. A replaced disk, a restored machine image or a damaged log breaks
that, and a node cannot tell that its disk is old. With openraft 0.10.2 and three voters: a write is acknowledged by A
and B, B returns with an old disk, A stops, and C wins with B's vote. The write is gone.

## Options

Each was planted in the code and run against the 200 seeded fault histories of the suite.

| On every start | Seeds that fail, of 200 |
| --- | --- |
| Trust the disk: wait for no other voter, and vote as Raft does | 20 |
| Wait for all voters and adopt their highest vote, but vote for any log as Raft does | 17 |
| Vote only for the best log seen, but ask only those that answer | 8 |
| **Ask the leader for a fresh entry, or else all voters; vote only for a log at least that good** | **0** |

Two more planted faults show that the checker bites: acknowledging without the sync fails 155 seeds, and answering a
barrier without a majority fails 123.

The price is availability. With one of three voters down, restarting a second stops the cluster, where plain Raft
would go on. An operator's override is the way out.

## Choices within it

- **One mechanism for both ways back.** The first plan had a node refuse all votes until it had applied its fresh
  entry. Treating that entry as a floor for candidates' logs is as safe, lets it vote sooner, and is the same code as
  the poll of all voters.
- **A voter whose address answers with an empty disk counts as heard.** It is a disk rolled back to nothing, so it is
  within the promise of one such fault. Waiting would call an operator for a case that is safe.
- **The first founder founds alone, and the rest join.** Writing all founders into the first entry would have a founder
  that restarts before its first write claim an id that it may already have voted under. Commands wait until three
  voters are in.
- **A bad last frame is a torn write, not a lost disk.** A power cut can fill a file's end with zeros on every node at
  once. If it was damage after all, it is only a small roll-back, which is covered.
- **The committed position is not saved.** A node serves nothing before it has applied an entry newer than its start,
  so reads cannot go back, and each commit saves a write.

## What broke

The first 200 seeds passed. A longer run was stopped at 53 failures, all of them clusters that waited for ever; none lost
a command. Two causes explained them, and after those fixes 10,000 seeds passed.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Replacing a second disk as soon as the first node was ready left no majority | The new node served as a learner while its old id still held the vote | A node is ready only once it has inherited the vote |
| No election after the leader lost its disk | The best log was a learner's, with an entry that no voter had | The floor comes from voters only |

Scripted tests found three more. A node reported ready while the only leader that it knew was dead. A node started on a
copy of a running node's disk waited as it should, but its questions redirected the original's traffic to it. And a
leader 100 ms from the others kept its majority while commits took 780 ms; now it compares how promptly each voter is
answered, and steps aside.
