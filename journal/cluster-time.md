# Clocks that are set back

**The problem.** The catalog's time was a running maximum of the voters' median. One bad time server that sent the clocks
a year ahead for a minute therefore froze it for a year, and with it deadlines, failover and retention. A retention
test showed this, and we first wrote it down as a limit.

| Option | For | Against |
| --- | --- | --- |
| Let the catalog's time fall, and reset the horizon, each host's progress and the assemblers (on paper) | One time everywhere | Batches in spools and in the feed carry anchors to the old time, and do not say so. Their roots would seem to end in the future, so a late trace would pass as complete |
| Let cluster time run on, and show it (on paper) | A change to one file | Every later trace is shown a year ahead |
| Let cluster time run on, record how far it is ahead, and subtract that where times leave the pipeline (chosen) | Deadlines and anchors never notice | A second version of the log and the snapshot |
| The same for leaps ahead too (on paper) | No trace is late after a leap | A leader whose machine was suspended sees the same thing, and would hide real lateness |

A trace gets its shown times before its commit and its stamp after it, and `late` is their difference. So a change of the
amount publishes what is committed, by the old amount, and opens a new view, which fences off the rest.

Each node finds a step back by comparing the median with the newest applied entry, carried forward on its monotonic clock.
Comparing with its own last reading would be simpler, but a node that alone had seen a brief leap would then stay ahead of
the others for good.

## What drawn faults added

The scripted tests passed at once. Running an excursion beside each seed's own faults then broke the fourth promise in 3 of
150 runs, and after mending those in 3 of 280.

| Seed | Cause | Change |
| --- | --- | --- |
| 400033, 400208 | An older bug. When time leapt while a node held a request, the agent took half the leap for travel time, and its anchor pointed into the future | A hold longer than the round trip is ignored |
| 400148 | An outage that no clock measured counted as 15 s, more than any deadline. But agents' own clocks ran on through it, so the later part of their backlogs looked prompt | It counts as a day |
| 401060 | The new leader had restarted, and only another node knew how long the outage was | Surveys pass that on |
| 401109, 401217 | Every node restarted, and the step back was shorter than the outage | At first none, since only the agents know. [Mended later](unmeasured-outages.md) |

With those changes, 210 more such runs kept every promise.

## Cost

In the simulation, setting all clocks back by 2 s to 50 years and then losing the leader left 99.39% of prompt requests
complete in time, and the rest had lost records at their agents. A leap ahead made 5 of 650 late in a warm cluster, and
143 in one that was 7.5 s old and still waited out every deadline.
