# A host that holds up its node

**Problem.** A host is linked on one thread, and a seat's horizon waits for its slowest host. So one host can make every trace in the cluster late. The other choice is to
leave it behind, which breaks the traces that pass through it. The first rule left a host behind if it cost 0.9 of a thread and trailed its neighbours by 3 s.

All runs are the worst day on six 8-core machines, one run each.

| step | run | in time |
| --- | --- | --- |
| `5aeb9ab`, where all of a node's hosts cut their effort together | `production` at 0.15, seed 322 | 90.5%, with 76% of links right from timing alone |
| The first rule | `marrowgate` at 0.3, seed 313 | 87.7% in one part of three: 3,470 `agent_late` |
| 1. Leave it only at its least effort, and aim lower as the backlog grows | the same, seed 321 | 99.73% |
| | `production` at 0.15, seed 322 | 79.4%, lag 20 s |
| 2. Leave it once a step has lasted 3 s with idle cores; take a large first step at 0.4 effort | the same | 99.08%, lag 4.8 s |
| | the same, new seed 333 | **97.2%**, lag 10 s |
| | `marrowgate` at 0.3, new seed 331 | 99.56% |

**Step 1.** A host that has just moved is 3 s behind by nature. It was left behind before it had cut its effort, and was then held to one step a second, which never catches up. The runs
before and after have different seeds, so the gain is not exact.

**Step 2.** After the leader's loss the cluster used 7 of 40 cores for ten seconds while the lag grew by a second each second. I read that as one long step: a moved host links its whole backlog at once, at
full effort, and its cost is learned only when the step ends. I had removed the old pipeline's low effort for moved hosts, to lose no accuracy in a failover. That was right for ordinary hosts and wrong for those
in a storm. Links did not fall (95.5% before, 96.0% after). The two halves of this step were not measured apart.

The runs had a least aim of 0.35 of a thread. That cut the effort of a host at 0.4, which has time to spare, and its test failed. It is now 0.45, which has not been run on separate machines.

**Left.** Seed 333 still misses: 1,638 late and 918 `calls_missing` of 89,080. `agent_dropped` marks another 0.3% of requests that lost nothing, which alone rules out 99.9%. The real remedy for a hot host is to link its instances on several threads.
