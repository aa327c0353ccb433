# What 200 nodes say to each other

**Problem.** With 200 nodes and 80,000 agents, no node's control traffic should pass 20 MB/s. The largest real cluster had 60 nodes.

**Method.** The shipped nodes and shippers in the seeded simulation, at full size. Each agent ships four batches a second, and one in twenty has a span, so nearly all that nodes say is the cost of being a cluster.
Every answered call is counted with 100 bytes of headers each way. Work takes no time, and a message takes up to 2 ms. The largest run took 12 CPU minutes and 32 GB for 9 s.

```sh
cargo run --release -p reqpath-faults --example traffic -- 200 80000 3
```

MB/s sent in seconds 6 to 9, at "Measure a large simulated cluster's traffic, and list the faults once" (`6cedbda`):

| nodes, agents | 12; 4,800 | 60; 24,000 | 200; 80,000 |
| --- | --- | --- | --- |
| the leader, in all | 1.4 | 6.6 | **21.6** |
| its log, to every peer | 0.75 | 5.3 | 18.3 |
| its assembler's messages, mostly hosts' progress | 0.16 | 0.70 | 2.3 |
| its copies of blobs | 0.39 | 0.37 | 0.41 |
| the busiest other node | 0.82 | 1.4 | 3.3 |

Only the leader is over, and by its log: 92 kB/s to each of 199 peers, in 7,400 calls a second. Proposals reach it as 0.34 MB/s of pulses, 0.30 of packs, 0.19 of seals and 0.14 of blobs and checkpoints.
In the first 3 s, while all agents greet at once, it sends 90 MB/s, since every host's addresses go to every peer.

I expected the log to grow with the square of the nodes. From 60 to 200 it grew in proportion: each peer gets the same bytes a second, in 37 appends against 97.

[With relays](log-relay.md) the leader sends 8.5 MB/s in seconds 3 to 6, and 19.4 in the first three. The busiest other node sends 4.3 and 10.3.
