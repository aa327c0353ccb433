# Two sites, a witness, and long ways that lose packets

## A witness

**Problem.** With two sites, one has most voters, and its loss stopped everything.

| Option | Verdict |
| --- | --- |
| A voter that keeps no log, only its end | Not built. It could hold the only other record of a commit, and then neither site could lead |
| A program of its own | Not built. Founding, recovery, backups and upgrades would each need a second case |
| **An ordinary node that the lists of peers and of takers leave out** | Taken. It must be able to win an election, since its log may be the best, and then hands over |

The simulation found two things that three sites had hidden:

| Seen | Cause | Now |
| --- | --- | --- |
| An acknowledgement took 4.1 s after a site's loss | A put waits for a copy in a second zone, and none was left, so it waited out its calls | It stops waiting once the catalog has that zone down: 2.5 s, with an election |
| With the sites cut from each other, all four nodes were ready | The far site's requests went through the witness, but no entry came back. Its copy of the catalog still showed it at work | A node whose newest entry is 3 s old is stale |

I first took any node without a leader for stale, and so made searches partial in every election. A test of queries caught that.

A node that is stale looks traces up and searches in the segments that it knows. It gives no overview: a verdict from an old table would be an all-clear for the very time of the cut.

## Lost packets

Three nodes, 30 to 80 ms apart, lose 1% of the packets between them for 45 s. The system's default is CUBIC. One run each, on a loaded machine.

| Spans a second | Change | Late | Final, p50 and p99 |
| --- | --- | --- | --- |
| 28,000 | None | 82% | |
| 56,000 | BBR on connections over 5 ms | 15% | 6.8 and 14.8 s |
| 56,000 | Also counting only unsent bytes | None of 66,345 | 3.7 and 7.1 s |

I had expected BBR to be enough. But a node holds its sockets to a window of unacknowledged bytes, which it fits to the rate at which they drain. A lost packet keeps all behind it unacknowledged for two round trips, so the window shrank to its least.

Several connections for each peer would need no module. But at 0.2 MB/s each, a tenth of the peak needs hundreds. Not built.
