# Overload in the seeded simulation

**Problem.** On 60 machines at ten times the peak, `5aeb9ab` livelocked: from about second 65 nothing was acknowledged or
sealed, also 90 s after the load had ended, while each node moved 220 to 260 MB/s each way. One node saw 34 leaders in three
minutes, and the view number passed 270. The seeded simulation could not show this, since its links were endless and its
work took no time. Its test of failover passed at a load that fills nothing.

## The model

**Links.** Each machine has one queue each way. A connection (peer, service, direction) sends its messages in order, and may
have only a window of them in the queue. So connections share a link about evenly, a heartbeat waits for one window of every busy
connection, and a call that is given up before its turn is not sent, all as with the real transport. Agents' shipments use the
node's link too.

The first window was 64 KiB. At the 0.35 to 0.8 MB/s that a small cluster needs, twenty busy connections then queue 2 to 4 s. All seven
runs on such links livelocked, with 24 to 45 Raft terms in 140 s, but that is what a 20 MB window would do to a real link. The window is now 16 ms of
the link's time, which is Linux's largest send buffer at 2 Gbit/s. Elections fell to between 3 and 7, and the livelock stayed.

**Work.** Measured time would not replay. Charges written into each stage would have to follow every redesign, and a stage
that forgot its charge would be free. So work is priced by the bytes that a node takes in, which needs nothing of the code under
test and charges redone work by itself. It is crude: a byte of checkpoint costs what a byte of spans does, and this fleet's hosts
are a twelfth as busy as real ones, so moving a host is dearer here than it really is.

## What `5aeb9ab` does

Six nodes, 60 hosts, 6,700 spans a second for 60 s, seed 1. Unhindered, each node receives 570 kB/s and processes 490.

| limit | event | spans sealed by second 40, and by 130 | stored | views | terms |
| --- | --- | --- | --- | --- | --- |
| none | none | 261,000; all | 404,000 | 6 | 1 |
| link 800 kB/s | none | 190,000; 200,000 | 367,000 | 51 | 5 |
| link 1,000 kB/s | four times the load from second 20 to 40 | 293,000; 295,000 | 641,000 | 44 | 7 |
| link 1,200 kB/s | leader lost at second 25 | 166,000; 180,000 | 382,000 | 46 | 3 |
| processor 800 kB/s | three times the load from second 20 to 40 | 340,000; 668,000, of which 1,300 after second 70 | 673,000 | 44 | 1 |
| processor 750 kB/s | leader lost at second 25 | 164,000; 164,000 | 245,000 | 51 | 2 |

None of the limited runs had drained two minutes after its load ended. As on the real machines, the links stay 60 to 90% full while nothing
is sealed and a view opens every two or three seconds: a view resends every unsealed fragment and moves hosts, that makes
some node trail or miss its peers, and that node is benched, which opens the next view. With 1.4 times the needed bandwidth it takes no fault at all.

`crates/rigs/faults/tests/simulated/overload.rs` keeps the third, fourth and fifth rows as tests of the right behaviour.
