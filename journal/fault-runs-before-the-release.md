# Fault runs up to `5aeb9ab`

These were taken before nodes had seats, when every change of membership restarted the pipeline on all nodes. "The present build" is
`5aeb9ab` or one shortly before it. [Guarantees](../docs/reference/guarantees.md) has the method.

## Seeds, and a second checker

Seeds 50,000 to 53,199 were run once, and so were the 1,253 from there to 59,199 that have one fault and at least three
nodes (`--single`). They had 22 million spans, and none broke a promise. An earlier build passed seeds 10,000 to 19,999,
four of them after mistakes in the rig were mended. Since the latest change to clocks and timeouts, seeds 70,000 to 70,799
have passed, and 300 runs in which all nodes restart while their clocks are moved.

A second checker, which shares no code with the first and is not distributed, recorded the clients of `87ff2df`. It caught all 17
errors planted in a record. Twelve runs of `busy`, `incident` and `marrowgate` had 22 million spans in all. Nine had a fault: kills, a pause,
a cut, an emptied disk, a rolling restart or a restart of all nodes. Promises 1 to 4 held. The fifth held over each whole run, but the Java
process of `incident` got 78 to 81% in its worst 5 s. With no fault, busy processes were within 0.2 points of `reconstruct` after the first
10 s. A fault cost all links up to 0.5 points, and one process up to 1.5 (2.3 on the build before). A trace sealed just before all nodes
stop is complete, though nobody can read it until they return.

## Recovery times

The table gives the longest that any batch of a run waited for its acknowledgement, in seconds.

| Fault | Simulation: median run | worst run | Real processes: leader | follower |
| --- | --- | --- | --- | --- |
| Kill | 0.1 | 2.0 | 1.3 | 0.1 |
| Power loss | 1.6 | 1.6 | | |
| Pause | 1.6 | 1.6 | 1.6 | 1.6 |
| Cut off | 1.6 | 1.6 | 1.6 | 1.6 |
| One-way cut | 1.6 | 2.1 | 1.6 | 1.6 |
| One path cut | 1.1 | 1.2 | 1.1 | 0.1 |
| Flapping | 1.6 | 2.5 | 1.6 | 1.6 |
| 3% of all messages lost | 1.6 | 2.4 | | |
| Slow node | 1.2 | 2.8 | 1.6 | 2.4 |
| Full disk | 1.1 | 1.2 | 1.1 | 1.1 |
| Stalled or failing disk | 1.1 | 1.2 | | |
| Damaged blobs | 0.1 | 0.1 | 1.0 | 0.1 |
| Empty disk | 1.6 | 1.6 | 1.5 | 0.1 |
| Old disk | 1.6 | 1.6 | 0.9 | 0.1 |
| Clock jump | 0.1 | 0.1 | | |
| Add, drain or replace | 0.1 | 1.6 | 1.8 | 0.1 |
| Rolling restart, of all nodes | 1.9 | 2.9 | 0.9 | 0.9 |
| Power loss, while agents also list a spare that is off | 1.8 | 2.1 | | |

The simulated figures are from the 1,619 seeds above that have one such fault and at least three nodes, 43 or more for
each row. The real ones are from one run of `.ci/checks/faults` at 1,100 spans a second, on 10 cores of a busy AMD EPYC
virtual machine.

The flapping row is from the present build, with 97 more such seeds from 80,000 on. Of its 133 runs with prompt requests, 16 had under 99%
of them complete in time. Outside this range, one seed with a slow leader took 3.1 s.

Of 329 seeds in which one node was killed, lost power, was paused or was cut off, 320 had at least 99% of prompt requests
complete in time:

| The other nine | Complete | Why |
| --- | --- | --- |
| 5 seeds | 98.6 to 98.99% | Nearly all overlap a batch in which their agent lost records, and are marked for that |
| 3 seeds | 97.8 to 98.8% | The fault came in the cluster's first 9 s, while every trace still waits out its deadline |
| 1 seed | 75% | The same, with one request of four late |

With a rolling restart, 9 of 42 seeds were under 99%. All this leaves out runs with no prompt request, or in which roots
expired or were dropped before they were read. With 30% of 140 hosts unmonitored and one agent dead, 99.92% of the requests
that avoid it are complete in time.

With real processes at 56,000 spans a second, killing the leader of three cost:

| | Two runs of `lose-at-busy-load`, seeds 33 and 34 |
| --- | --- |
| Longest acknowledgement | 1.78 and 1.68 s |
| Prompt requests complete in time | 100% |
| Links right | 98.8 and 98.0% in the 10 s before, 98.7 and 98.2% in the 10 s after |

These need spare CPU. Sharing eight cores of an overloaded machine with five other scenarios, 90% were in time.
On two cores the same scenario kept every promise, but acknowledgements took up to 103 s and no
trace was on time. With nodes held to a quarter of a core for 20 s, linking fell 31 s behind, nothing was lost, and no
node took over 520 MB.

At the [fleet's peak](runs-before-the-release.md#the-peak), with the leader of six separate machines killed, **the target of 3 s is often missed**. On some sets of
machines no batch waited over 2.0 s for its acknowledgement, in five runs of earlier builds. On others the wait was 3 to 6 s in four runs of the present
build, and 7 to 8 s in two of `11abb25`. A new leader was elected in under 2 s where we looked, and the cause is not known. Of the requests that ended in the 12 s after one
quick failover, 99.66% were complete within 10 s, and 98.51% of their links were right, against 98.5% with no fault.

### On separate machines

One run on three virtual machines of 2 cores, with the [witness](../docs/guide/cluster.md#trying-faults-yourself) on a fourth:
`--workload marrowgate --scale 0.02 --seconds 72 --seed 71 --prompt-agents`, which is 62,000 spans a second. A power loss
dropped all that had not been synced. All five promises held for its 4.4 million spans, and 98.8 to 99.1% of links were
right in every 5 s after the first.

| Fault, in turn | Longest acknowledgement | Prompt requests complete in time, in the worst 5 s |
| --- | --- | --- |
| The founding node loses power for 6 s | 1.6 s | 100% |
| A node is cut off from everyone for 9 s | 1.6 s | 99.7% |
| A node's packets to its peers are lost for 7 s | 2.3 s | 99.9% |
| All three lose power for 3 s | 5.1 s | 100% |
