# What queries and the watch cost

**The problem.** Queries and watching took 12% of the worst day's CPU on 16 nodes ([the profile](where-the-time-goes.md)). The aim was a third of that.

| In that profile | Share of all CPU | Cause |
| --- | --- | --- |
| A search's coverage | 3.3% | All hosts' long requests, once for each late agent |
| The status, and what is open | 1.5% | Each node gathered all accounts each second, and each look all instances' reports |
| The watch | 1.6% | Half of it decoded nodes' answers into cells, and merged those |
| Sums for it on all nodes | 1.4% | Short digests, and minutes of long ones for each look |
| Making digests | 1.1% | |
| Searches, look-ups and exports | 3% | |

## The status

Long requests are kept as those that no other outlasts at both ends, so a gap's reach is one bisection. The leader gathers the status at most once a second, and the others fetch a summary with its age.
So none is older than before, and a node whose leader is replaced gathers its own.

Letting each owner keep its accounts for a second was dropped on paper: it doubles their age, and leaves the square in the calls.

## Running sums

| Option | Against it |
| --- | --- |
| Keep answers by step | Every long request that ends changes an old step |
| A run's digester keeps the open run's sum | Each look still reads 20 to 40 closed runs |
| One sum from some time on | The samples from hours before are as many cells as the recent steps, and move as often |
| **Slices of 10 s that were asked for in the last minute, with the next commit to add** | A write-off or retention takes commits away, which needs a check |

The check counts the commits that are in no run from a slice's first on. New commits leave that number alone, and so do thinning and most merges.
Facts are numbered once for all slices, and a settled slice is packed with the segments' codes. A loose cell takes about 250 bytes.

Only the watch begins slices. A reader's one question would pay more for them than for digests, which are coarser. A commit's pages are still read three times: for these sums, for the services' counters and for its digest.

## Measured

Other work kept the machine's load average at 60 to 600, so each figure is one run, and wall times mean nothing. The changes were not timed one by one.

CPU seconds in 38 s of `scripts/bench-pinned 4 2 production --probes --seconds 70 --incident 40..70`. **Both runs were starved and failed the benchmark,** and the second had 96 hosts where the first had 144, so they show only where the time went.

| | Before | After |
| --- | --- | --- |
| Sums on all nodes, for the watch, the counters and the benchmark's overviews | 10.9 | 5.4 |
| Making digests | 5.5 | 5.9 |
| The watch on the leader, which looks more often when a look is quicker | 1.9 | 2.7 |
| Overviews, counters and the status | 2.8 | 2.3 |
| Searches, look-ups and exports | 6.7 | 5.3 |

`measure_peak` on `production --labels --probes`, with 24,000 pods and two hours stored:

| | Before | After |
| --- | --- | --- |
| Making one run's digests, of 26M spans | About 11 s | About 5 s |
| An overview of 15 minutes | Not measured | 15 s of CPU |

Over a third of making a digest had gone into looking up each pod's three names and its labels, in each of 256 pages. A sum now keeps them by a hash of their text.

## Not solved

- **An overview of 15 minutes of that fleet is far from 1 s.** The manual's 2.7 s are of `marrowgate`. Its chart had steps of 30 s that began on multiples of 10 s, and so cut every block and read over 300 digests. That is mended, but was not timed again.
  An all-clear also tests each of 24,000 pods in each of 24 steps. Nodes could pass their blocks' pages on unread, which by the profile saves up to a quarter.
- **An overview by label** is about 12 recounts of up to 400 commits each. A wrong guess was that traces cost most: a commit's dictionary takes milliseconds. The short steps now share the period's density, which by count leaves five of the twelve. It was not timed.
  A sample that fits in 1 s would have two commits in a step, so that takes sums by label, written with the segment.
- **A day of a million pods** still has each pod's names looked up on two nodes. Such a question no longer takes the turns, threads or slots of the last minute's overview, though it shares its cores.
- **A search at the leader's loss** waits for the election. Only a stale table would be quicker, and its answer would be partial.
