# Giving a seat work by what it gets done

**Problem.** On 16 machines, one that lost half of its processors [made 90% of requests late](where-the-time-goes.md), while the others idled. Hosts did not move during a backlog, and no node is set aside
while all are behind. So once a slow node had caused a backlog, nothing could end it.

| Option | Verdict |
| --- | --- |
| Set a slow node aside in a backlog too | Only as a last resort. A node with half of its speed still has half, and its loss costs a takeover |
| Read the machine's stolen time | Not built. It misses an older processor, a quota, a neighbour, and a seat whose hosts begin most traces |
| Move sectors too | Not built. Joins are about a tenth of the work, and a new view sends every open stub again |
| **Compare how busy the seats are** | Taken. All go at the slowest one's pace, so the others' idle time measures its slowness. Its speed is its work over its strain, against theirs |

Strain counts the time in which a job waits for a thread. A speed is worked out afresh from the work that the seat has, so a move that pinned hosts prevented is not counted twice.

## In the simulation

Six nodes can each do 1.1 million units of work a second, and need about 0.6. The agents are cut off for 8 s. As they return, one node slows down. One run each.

| It is left with | | Late in each 10 s, from second 10 | The others' strain |
| --- | --- | --- | --- |
| 45% | Before | 45, 42, 46, 43, 40% | 20 to 45% |
| | Now | 52, 38, 1, 1, 28% | 60 to 100% |
| 27% | Before | 74% in all, and the backlog outlasted the test | 2 to 40% |
| | Now | 87, 45, 19, 0, 1% | 50 to 100% |

The 28% was not traced. After a burst of three times the load on equal nodes, the backlog was gone at second 90, and without this at 110.
Those runs are from before an idle seat could start a move by itself.

## What went wrong

- **Judging by strain alone.** Seats of one core were 70% busy by chance, and hosts moved in nearly every 7 s.
- **Adding that the seat be half a second behind.** The heirs of a node that had been set aside were then taken for slow while they caught up. That made 3% of 10 s late, where none had been, and the burst's backlog never drained in time.
  Now a seat must be 1.5 s behind and not gaining, 3 s after any move, and half again as busy as the others.
- **My first test showed nothing.** It slowed a node in a calm cluster, which sets it aside within seconds, as it always has.

## With it

| Change | Why | Gain by itself |
| --- | --- | --- |
| Costs are means over 15 s, and cheap hosts move first | Hot hosts moved at most weighings, and their cold matchers made the next seat seem the busiest | On an earlier build, 22 to 29 moves in 35 s became 14 to 45, none of a hot host. None in time showed |
| A seat is not set aside within 6 s of taking hosts over | That excuse counted from a view, and a hand-over opens none | Not measured |
| A seat with under 65% of its share is filled | Among 16, that takes under a tenth off the busiest, so a node that had recovered would have stayed idle | Not measured |

## Not solved

- A host whose links are in doubt stays on a slow seat for up to a minute.
- Relief takes 7 to 15 s, and traces are late meanwhile.
- No real machine was slowed.
