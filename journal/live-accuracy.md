# The live cluster against `reconstruct`

**Problem.** A cluster should be within half a point of `reconstruct`, and within two just after a failover. Nobody had compared them on
`incident`, and a fault test saw its busy processes get 82.7% in the slow phase, where `reconstruct` gets 87.9%. With no fault at all, three nodes
on a loaded machine gave 82.4%. The real captures, `busy` and `marrowgate` were within 0.3.

Figures are links right after the first 10 s. "Java" is the Java process of `incident`, which is the hardest.

## Three suspects

Java's host alone, on seed 301, fed to the linker as a node would. Links in the slow phase, and the calibration error:

| batches a round | 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- |
| full effort | 79.1%, 0.5 | 78.6%, 1.6 | 78.3%, 2.7 | 75.6%, 4.9 |
| hurried | 69.9%, 3.0 | 68.1%, 6.5 | 65.7%, 8.5 | 62.2%, 10.9 |

1. **Long rounds** were guilty, and saved no CPU in a haze. Only nodes used them, so no accuracy check had ever run them.
2. **Hurrying** was the most of it. Java needs 0.7 to 2 s of its one thread for each second, depending on the machine. So it made its node late,
   which cut every host's allowance to a quarter and lengthened the rounds: the table's worst corner.
3. **The checkpoint lacking the haze** was not the cause here, though it mattered to some moves. See below.

## Effort by measured time

| Java's allowance | 1 | 0.8 | 0.6 | 0.4 | 0.25 |
| --- | --- | --- | --- | --- | --- |
| CPU seconds for the run, on a loaded machine | 20.5 | 15.7 | 15.4 | 12.7 | 10.4 |
| slow phase | 78.9% | 78.7% | 77.8% | 76.2% | 69.6% |

The loss is convex, so a little all the time beats a lot now and then. Down to 0.6 it costs about 200 links for each CPU second saved. Leaving out
searches costs about 650 on the real Node incident and 2,000 on `marrowgate`. So a host has one number, its effort: the allowance shrinks first, and
hurrying begins below 0.6. The node sets it from the time that the host's steps take (`cfd6cfb`).

Slow phase of all processes, on virtual machines of 8 cores that each ran three nodes. Each figure is one run, on seeds 301 and 302 and two machines for each:

| | no fault | owner killed at 15 s | then complete |
| --- | --- | --- | --- |
| `reconstruct --live` | 91.3, 91.3; 90.3, 90.3 | | 99% |
| all hosts at a quarter when behind | 90.9, 89.0; 86.7, 89.1 | 88.3, 88.3; 84.7, 85.5 | 95 to 97% |
| by time, working off a backlog in 10 s | 90.8, 91.0; 89.3, 89.9 | 90.5, 90.4; 86.0, 89.1 | 84 to 94% |
| in 5 s (kept) | 90.8, 90.7; 88.0, 89.6 | 90.4, 90.5; 89.2, 89.2 | 89 to 94% |
| in 5 s, and ignoring a backlog of 1.75 s, not 1.25 | 89.6, 91.1; 89.3, 89.0 | 90.4, 90.3; 86.2, 89.5 | 83 to 92% |

Our first version had a new owner redo five seconds at full effort. On a slow machine it cut to the least when already far behind, and lost both ways: 87.1% of links, and 88% of
traces complete. The rows above start a moved host at 0.6. It now starts at 0.4, and goes lower only if the backlog grows or passes 6 s (`cd00497`).
The old rule can still leave more traces on time after a failover, by up to 2.5 points on seeds 401 to 403, for 2 to 3 points of the slow phase's links.

## Which hosts get long rounds

| short rounds for a host that is | result |
| --- | --- |
| new, hazy or below 90% | Java within 0.2 at two or three batches a step, but 1.3 down at four. In a short incident it lost 4 points, and a cold Go process 1.3 |
| also busy with over 0.3% of doubt, or holding 1,000 requests (`19d0b04`) | those were mended. A test process with no doubt yet lost up to 11 points as it slowed, and up to 56 when restored in its haze |
| also busy at all, by the batch's own list of open requests (kept, `297fcf0`) | the first loss is gone, and the second is 3 points for half a second |

The harm of a long round is that a slowdown is noticed late, so it must be avoided before there is any doubt to see. The price is long rounds on one host
in 48 of `marrowgate`. We estimate that at 2 to 3% of a node, and could not measure it: runs differ by 15%.

We then tried the third suspect on the restored process, which had been saved 0.5 or 1.5 s into its haze. Links right in the worst half second after the move:

| unmoved | long rounds | and rates that follow a surge | short rounds | and such rates | and the haze's gaps saved too |
| --- | --- | --- | --- | --- | --- |
| 96% | 40% | 60% | 91 to 93% | 92 to 94% | 92 to 93% |

Short rounds were enough for that process. They were not for `incident`: see [below](#a-move-at-the-end-of-a-slowdown).

**Long rounds for `reconstruct`** saved about 8% of its CPU, and cost 0.1 points on the real Java capture and `busy` and 0.02 on `marrowgate`. That is far from 200,000 spans
per CPU second, and two of those aims were missed already. So only `--live` takes a node's steps.

**Not built: rounds on a fixed grid.** Holding a calm host's odd batch for the next step would make all links independent of the steps. It would add up to
250 ms to every trace, or need twice the steps, to remove a difference of about 0.03 points.

## A move at the end of a slowdown

A second checker killed and restarted a node during `incident`, seed 9101. When the node came back, the rebalance moved Java's host 3 s after its slow phase. In one
run of four, calls begun in seconds 18 to 20 got 54, 30 and 50%, and Java 87.7% over the run, against 92.0%.

We replayed that host into a linker, taking out what the run had sealed. The first guess, a checkpoint newer than the work to redo, was wrong: its age changed
0.1 points. Keeping the sealed spans as rivals gained 0.3 points for four times the CPU, and was not kept. There were three other causes, and each strikes only some moves.

| cause | how it showed | fix |
| --- | --- | --- |
| Sealed spans stayed in the lists of open spans, if they ended in a later step or in a batch that was skipped | Found by the checker: 18% of unsealed calls right in the worst seconds, against 59% or more with exact lists | Read every batch, and look ahead through later steps |
| The watch for a fixed delay began anew, and took the slow gaps for a delay of 0.45 ms | 62 to 66% in the slowdown's last second, against 81% unmoved | Save the delays, and do not watch a process that had none |
| A model that has learned the slow gaps loses too few paths to show the haze | With the sealed spans kept: work reached its ceiling, 40% right, and up to 27% with no parent | Begin a haze at 3% of paths lost, and not 10% |

We first mended the third by saving when the last haze was, and beginning one more readily near that time (`c87bcf3`). Then hazes were made to begin as readily
in any blurred process, which is one where many calls start within each gap (`468eb74`). The saved time gained 0.02 points after that, and was removed.

Forty replayed moves, at 17 to 24 s with five alignments of the batches and exact open lists. Links of seconds 5 to 25, where the unmoved host gets 89.2%:

| | worst | fourth worst | mean |
| --- | --- | --- | --- |
| before | 86.7% | 87.5% | 88.4% |
| with the readier haze | 83.5% | 88.1% | 88.5% |
| and no new watch for a delay (kept) | 88.2% | 88.4% | 88.7% |

A move still costs links and seconds, so a rebalance now leaves a host that is in doubt where it is. The mark lapses after a minute. Otherwise
hosts that are always in doubt could never leave a node that is too slow for them.

The checker then made eight live runs of that seed, on a build that still saved the last haze. With the leader or the owner killed, or all nodes restarted, Java got
91.6 to 92.0%. The fault had shown in one run of four, so that is likely and not sure. The one restart of all nodes left 76% of traces complete, against 87% in the
one run before. A node entered the view 2 s late there, and we did not find out whether the look-ahead had a part in it.

## Where the limit lies

It is one thread. Where that is fast enough, the live slow phase was 91.25% against 91.21%, and 90.99% with the owner killed. Where it is not, links are given up for the deadline, and Java
loses 0.1 to 1.2 points with no fault and up to 2.7 after one. On a machine with several times more runnable threads than cores, a busy process has fallen to 85% over a whole run.

A new owner must also redo all that was unsealed, which in the slow phase takes about 3 s, and its other hosts wait for that step. Redone
seconds usually lose 1 to 4 points, and the worst lost 7. Left to try: searching one process on several threads,
which needs searches that only read the board; and a task for each host in place of a step for the node.
