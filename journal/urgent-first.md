# The urgent first, and no more work under overload

**Problem.** On links at 1.8 times the steady traffic, losing a node held acknowledgements for 3.6 to 5.8 s, while commits took 0.2 s:
blob writes queued behind recovery traffic. Separate connections did not help (4.3 to 5.5 s). Strict priority did (1.6 to 1.8 s), but that
probe was told the link's rate. On 60 machines at ten times the peak the cluster livelocked, and at half that the leader changed ten times
with no fault.

## Priority without knowing the rate

| Option | Why not |
| --- | --- |
| A rate in the node's file | No right default, and tunnels and cloud limits vary by the minute |
| `SO_PRIORITY` or DSCP | Only some queue disciplines honour them, and no tunnel |
| QUIC's stream priorities | They order one connection's streams, but the link is shared by a connection to every peer |
| A window, with receipts from the peer's process | A receipt is late when the peer is short of CPU, so the window would shrink on just the worst day |
| **A window, by what the kernel says is unacknowledged** | It must be polled, each millisecond while anyone waits, and takes one `unsafe` call |

The window is 40 ms of the rate at which a standing queue drained, and doubles when the link runs dry while bytes wait. Weights
(16, 4, 1) replace strict priority, so that repair cannot starve. `wire_classes` on a token bucket with a 400 ms buffer, one run each:

| Link | | heartbeat p50, p99 | 2 x 400 kB, p50, p99 | MB/s: acknowledgements, live, bulk |
| --- | --- | --- | --- | --- |
| 200 Mbit/s, CUBIC | plain | 90, 109 ms | 242, 283 ms | 3.4, 9.8, 10.2 |
| | classes | 37, 50 ms | 102, 118 ms | 8.0, 12.3, 3.4 |
| 200 Mbit/s, BBR | plain | 15, 81 ms | 202, 244 ms | 4.0, 9.8, 9.8 |
| | classes | 14, 33 ms | 94, 154 ms | 8.0, 12.4, 3.1 |
| 1 Gbit/s, CUBIC | plain | 17, 24 ms | 47, 60 ms | 9.8, 52.8, 55.9 |
| | classes | 18, 25 ms | 48, 55 ms | 9.8, 54.6, 54.5 |
| no limit | plain; classes | 0.3 ms | 1 ms | 3,800 in all; 5,500, on a busy machine |

At 1 Gbit/s the ten writers have only 40 ms of bytes between them, so nothing is held back and nothing gained. A shorter window would
gain there, but must stay above a delayed acknowledgement.

**A mistake that the model caught.** While any writer waited, all others went through the millisecond poll. One dead peer thus capped each
connection at 0.5 GB/s. Only a writer that waits for the window, not for its own peer, now closes the quick way.

## One hedge

Blobs and queries each asked a second node after a fixed wait, however many requests were slow, and the API's client waited 15 s. They now
share one mechanism, and one opinion of each peer. With 1,000 requests to three peers that are all 2 to 30 times too slow, it sends under
1,070; asking again after a fixed wait sends two or three for each. A dead peer still costs no request much over twice the patience.

- A peer is suspect only once another has *overtaken* it. Suspecting on a timeout, as before, makes every peer suspect under load.
- At first the third copy of a blob drew on the same tokens as the first two. With a stalled disk and a paused node it used them up, and a put took 815 ms
  against 650 before. It has its own now.
- A put whose writer has given up is cancelled. Before, it ran on, in three copies, beside its own retry.

**Queries.** A lost node's share went to the asking node, after up to 2 s, in each round of a search, and was read over the network. It now goes
to the other holders once a ping on the control class is 200 ms late, and later rounds avoid the node. Each digest has a second keeper. With the
leader lost and the only writer of 200 segments, the slowest search or sum fell from 3.98 s to 1.73 s, of which a second is the election.
With a follower lost it is 0.71 s.

## Elections

The leader stepped aside whenever another voter had one more answer under 50 ms in three surveys, which is chance once round trips are near that. It
now needs the same peer missing throughout, or a fourfold difference in the median. And four leaders in five minutes end such hand-overs.

| Simulated, 60 s, no fault | before | after |
| --- | --- | --- |
| 6 nodes, 0 to 40 ms each way | 12 elections | 0 |
| 20 nodes, the same | 8 | 0 |
| 20 nodes, 0 to 100 ms | 11 | 0 |
| 6 nodes, and whoever leads is 50 ms slower | 24 | 3 |

## Together

Six simulated nodes whose links are half full lose their leader. Both sides have the first design's pipeline, and differ by the commit "Send the urgent
first, hedge on a budget, and spread copies and voters over zones" (050fce1). Its parts were not measured apart in this run.

| Four seeds | before | after |
| --- | --- | --- |
| Drains | one; three livelock | all |
| Longest acknowledgement | 20 to 136 s | 1.7 to 1.8 s |
| Requests complete in time | 53 to 61% | 99.3 to 99.9% |

With a leader whose links flap, on twelve seeds, it changed little: 42 late traces before and 33 after, but two seeds under 99% against one.
