# The worst day: what was gained, and what stands in the way

**Problem.** At the peak, with late agents, an incident and a lost leader, six machines of 8 cores must have 99% of requests in time. They had none after the seats came, since a span cost 14 µs.
The tunnels leave a node about 6.5 cores, so five nodes allow 10.3 µs a span *during the incident*. All runs are of `marrowgate` from timing alone on separate machines, one run each unless said.

## Step by step

Calm, at half the peak, once warm. The machines differ from row to row, except in the first three, so differences under about 10% mean nothing.

| build | µs a span | of which linking | p50 to final |
| --- | --- | --- | --- |
| `5aeb9ab` | 11.2 | | |
| seats | 14.2 | about half | 1.39 s |
| a step for each batch, a commit every 200 ms | 15.8 | 8.0 | 1.14 s |
| threads that do not spin, smaller letters; a wider search for accuracy | 16.3 | 10.0 | 1.22 s |
| the second matcher | about 12.5 | 5.5 | 0.98 s |

The final build against `5aeb9ab`, in turn on the same machines, at 0.7 of the peak for 40 s from cold:

| seed | spans per CPU second | p50 and p99 to final | links right |
| --- | --- | --- | --- |
| 421 | 91,300 against 80,400 | 0.96 and 3.6 s against 2.10 and 8.4 | 98.56% against 98.53% |
| 422 | 92,000 against 80,800 | 0.93 and 2.6 s against 2.02 and 3.4 | 98.59% against 98.37% |
| 423 | 89,300 against 84,200 | 0.95 and 3.3 s against 1.98 and 6.9 | 98.51% against 98.51% |

That is 1.06 to 1.14 times, where the aim is 2. Short runs from cold hide some of the gain, since a cold start is dearer than it was. On the worst day it is 103,700 against 80,300, or 0.77 times the CPU, with 35% in time against 26%.
No run was made against `d71c34b`.

## Hurrying a whole node

I had removed the old rule that a busy node lowers every host's effort, since it bought little and changed the model. The second matcher made low effort a real gear: half the cost for 0.2 to 0.4 points.

| rule | the worst day's lag at second 100 |
| --- | --- |
| none | 26 s |
| effort falls to 0.3 as most hosts' wait for a thread grows from 1 to 2.5 s | 26 s |
| the same, to 0.1 | 27 s |
| effort 0.5 once linking takes half of the cores or hosts wait 0.5 s; and a hurried host starts no trials | 21 s |

The first rule gained nothing. The change of matcher takes seconds of a process's time, and that build still ran trials while hurried. The last row has two changes, which were not measured apart.
With it the calm peak, which had 66% in time over its first 45 s, has 99.8% from second 35. A cold start at the peak still had only 76% in one part of a run, against 34% for `5aeb9ab`.

## What stands in the way

- **Outside linking a span costs 5.5 to 6 µs,** against an estimated floor of 0.8. That alone is more than the whole target. At the peak it is assembly and encoding 3.3, the async threads 2 (page clearing
  and wake-ups lead), and queries 1.
- **In the incident a few processes stay with the full matcher,** each on one thread. At 0.7 of the peak the lag rose to 14 s while 23 of 40 cores were busy. Every seat then waits, since none may
  link more than 10 s ahead of the slowest. The same bounds the recovery from an outage.
- **On `production`** one step at the end of a storm lasted over 20 s. It was not looked into.

## Other rows, on earlier builds

| run | result |
| --- | --- |
| Nodes held to two cores, offered 2.4 times what they can take for 90 s | They sealed 0.66 to 1.4M spans a second once warm, about 0.9M on average, which is all of their CPU. Links 98.75%, ledger exact, drained 135 s after the load. Searches took up to 5 s |
| All nodes down for 60 s, at 0.3 of the peak | The lag was under 10 s 60 s after their return, with 28 of 48 cores busy. At the peak it would take longer. The run was not judged to its end |
| Each node in turn replaced by a build with a higher level, an added field, an added request and two added kinds of message, at 0.3 | 99.86% in time, longest acknowledgement 1.8 s, ledger exact |

**Sixty nodes got worse.** At five times the peak for 180 s the final build had 95.4% in time, where the first build with seats had 99.5% over 120 s under a milder benchmark. Only 175 of 480 cores were busy, and no
seat changed. Traces were late in every 5 s, and most from second 115 to 160, when acknowledgements slowed too. I did not find the cause. One node that is slow to commit would fit, and so would the more frequent commits. The loss of
a node at that size, and ten times the peak, were not run.

## The two open choices

Both were settled on paper, and these runs bear them out. Acknowledging through the catalog waits for an election, and the longest acknowledgement with the leader lost at the peak was 1.9 s, just inside the 2 s.
Linking a lost seat's spans again left no trace late, and links at 98.1% and 98.9% against 98.6% with no fault, on different seeds.

## Faults that sweeps of seeds found

| sweep | failed | cause |
| --- | --- | --- |
| 3,200 | 9 | A miss behind a virtual IP counted as proof while an agent was down |
| | 7 | A status that lacked some hosts showed a ledger below what was acknowledged. It now waits 2 s and names those hosts, and the checker excuses those, which is looser than before |
| 3,820 | 3 | For 100 ms after the first hosts were known, all were taken to have reported. One of the three no longer failed after other changes, and was not traced |
| 10,080 | 1 | A draining seat that fell silent was ended in one decision, and its hosts given away in the next. The horizon passed them meanwhile |
| 5,250 | 0 | |
