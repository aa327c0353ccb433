# The leader's traffic in a large cluster

**Problem.** No node's control traffic may pass 20 MB/s with 200 nodes and 80,000 agents. Each node proposes about ten commands a second, and the leader sends each to every node, so its traffic grows
with the square of the nodes. At about 230 bytes a command I estimated 124 MB/s.

| option | the leader, MB/s, simulated |
| --- | --- |
| Compress an entry's commands together, once | 21.8, of which appends 18.2; 90 while the agents first give their addresses |
| Also pulse and pack less often | about 16, on paper. It slows the detection of a dead node, and leaves the square and the first burst |
| Voters relay | on paper 4 each, and 21 in the first burst |
| Groups of 12 with a relay each (chosen) | 8.5, of which appends 3.1 and its own relaying 1.9; the busiest other node 4.3. In the first burst 19.4, and a relay 10.3 |

openraft has no relays, and making learners follow outside it would have meant a second way to catch up and to install snapshots. Instead the leader sends its usual append with the commands
taken out, and the learner fetches them by log id from its relay before it hands the append to Raft. A log id names one entry for ever, so a relay cannot give a wrong one. Any failure makes the leader send the same append
whole. It costs a learner one more round trip, so clusters of up to 64 nodes, where the leader sent 6.6 MB/s, do without.

My first compression changed the type of a log entry, which the released version stores positionally. A bundle is now one command with a prefix. A prefix of one byte collided with a command in the old
format's fixture, whose test caught it.
