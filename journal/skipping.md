# One express lane that skips

## What share is possible

At twice the capacity, [a new slice every 10 s](overload.md) kept 14 to 54% of requests in time. The aim is a third in every 10 s.

Let storing be the share *s* of a span's cost. It is paid for every span, so at twice the capacity the rest suffices for *r* = (1 - 2*s*) / (2 - 2*s*) of the traffic.
That is 44% for *s* = 0.1, and 38% for 0.2. Each second that a period's edges waste takes 10 points off.

| Waste in each 10 s, estimated from the code, in seconds of traffic | A new slice | A skip |
| --- | --- | --- |
| The first batch, and the matcher's warm-up | 0.5 | 0.4 |
| Requests that are open at the end, and the last batch | 0.3 | 0.3 |
| Hosts that had linked further than the last | 0.5 | about 0.1 |
| Trees and commits that the end fences off | 0.6 | 0 |

So new slices could give about 25%, and skips 36%. `marrowgate`'s incident adds about 60% more spans, which is over three times the capacity. No choice of times keeps a third of that.

| Option | Verdict |
| --- | --- |
| Choose requests instead of times | Every span must be linked before its request is known. With storing, that is all of a node. Not built |
| Choose hosts | It needs a fleet that falls into separate cells. Not built |
| Let the main lane skip, and give the backlog to the second | Matchers would always be warm. But checkpoints, the horizon and the ledger assume that the main lane keeps order. Not built |
| Leave the skipped time in the spools | It would save storing, and lose the counts that keep alerts fresh. Not built |
| **One express lane that lasts, and passes over announced times** | Taken |

## How it is kept right

- An assembler judges no lone span that touches a skip. A host passes one only once every seat's pulse shows that it knows of it.
- The last skipped batch of each step is decoded for its watermark. Otherwise the host would pass for silent, and a failed trace would blame it.
- The matcher drops what it holds, undecided. Those spans are still joined, and leave their trees to the main lane.
- Seeds from 30,000,000 strike with faults of nodes and agents during an overload.

## Steering it

The simulation's processor was priced by bytes, so deferring freed nothing. `starve_linkers` charges for each span that is linked instead. With half of the linking and free storing, the ideal is 50%.
Rows are the worst sliding 10 s in two to five runs of 6,700 spans a second or more, and each includes the rows above.

| Step | Worst 10 s |
| --- | --- |
| The skip is planned by the middle host's speed | 26, 35% |
| The main lane also rests for a slice's first 3 s | 27, 35, 35% |
| The speed is taken over two stretches, and lengths are evened out | 30, 32, 35% |
| A longer head start; then a correction for the middle host's bias | 30 to 32%; 31 to 36% |
| **The front is the mean over hosts by their traffic,** with skipped time cut out. The evening and the correction were deleted | 35, 35, 35, 36, 37% |

Three rows of tuning were wasted on a noisy measure: the middle host moves by whole steps of a second.

## What went wrong

- **A skip ended 7 s in the future** after an overload had ended, by a speed that was out of date. It may now be 4 s ahead at most, and a seat that is 10 s behind begins a new slice.
- **On full links** a slice linked 215,000 spans that it could not commit. None opens while all agents are held back. The failing run itself was not traced.
- **Small tasks.** Tasks of a tenth of a second's traffic were meant to smooth the simulation. Where each job waits seconds for a thread, they cut a seat's speed to a sixth.
- **A 20 s request seemed to last no time** (seed 30,000,007). Its host had been set forward by 20 s, so its start fitted the former clock. It then missed its caller's pause, and passed as a user's.

## Real nodes

Three nodes with a shared core each, in a build with debug assertions, under a load of 45 to 70 from other work. One run each, before the last row above.

| Offered, spans a second | Cores that they got | In time, in each 10 s |
| --- | --- | --- |
| 430,000 | 2.6 to 2.9 | 99% or more for 50 s, then 50 and 51% |
| 860,000, with matchers that were flushed at each skip and then given empty batches | 2.3 to 2.8 | 28, 10, 4, 0, 0, 15, 16% |
| 645,000, without that | 2.5 to 2.9, then 1.3 | 41, 31, 37, 32, 29%. Then a node lost its seat, and none were in time |

On a quiet 32-core AMD EPYC virtual machine, release builds then took 690,000 spans a second from 768 hosts, three clusters side by side. The disk allowed 2 minutes, and not 5.

| Build | In time, in each 10 s | Worst sliding 10 s | Verdict |
| --- | --- | --- | --- |
| `46ca3e88`, with an incident from second 70 to 100 | 32, 24, 42, 40, 45, 38, 43, 5, 3, 8, 20, 23% | 2% | 7.5 s |
| `1a8cb11c`, the same | 39, 31, 42, 48, 44, 50, 54, 13, 4, 10, 27, 43% | 0% | 8.6 s |
| `1a8cb11c`, no incident | 47, 21, 50, 78, 56, 44, 62, 51, 39, 41, 52, 51% | 15% | |

**The third is still missed in the first slice,** whose matchers start from saved models, and in the incident. After the overload the skips cost 4 to 6 s more, which new slices did not.

The capacity is rough. In 40 s at 345,000, 430,000 and 520,000 spans a second, the new build had 47 to 100%, 16 to 73% and 27 to 53% in time. No lower load was run, nor the old build at these.
So a slight overload loses far more than it must: a slice defers the main lane's last seconds and starts every matcher again.

## The first stretch

Nearly every run's worst 10 s held the first stretch, for three reasons.

| Cause | Mend |
| --- | --- |
| A new lane's front stands still for a second, which passed for slowness. One seed skipped after 2.3 s, and had 18% | That second is left out of the speed |
| One late agent made the slice begin 1.5 s back, so the lane had worked for 8.5 s at its first skip | That takes a fifth of the hosts. Otherwise it begins 0.25 s back |
| A new lane was not hurried. Its first step started a search in each busy process, which went on for seconds | It begins hurried |

With the first two, six seeds of the test's scenario have 36, 37, 38, 38, 40 and 41% in the worst 10 s. Its floor is 34. The burst on full processors has 4,092 spans a second or more in
each row of six seeds, against a floor of 3,350. Its worst sliding 10 s has only 2,835 to 4,713.

**Cold matchers were the wrong guess.** This is linking alone, in µs a span on a loaded machine: one cell of `marrowgate`, rising from 0.18 to 0.7 of its peak, with 4 s of each 10 linked. One run.

| The first stretch's matchers | Its four seconds |
| --- | --- |
| Saved before the rise, with a first step at full effort | 27, 16, 12, 12 |
| The same, hurried | 15, 11, 10, 10 |
| The main lane's own | 14, 10, 9, 10 |

So handing over the main lane's matchers was not built. On real nodes the hurried start gave 5, 6 and 13% in time against 3, 6 and 12%, which is within the noise.

**The incident is out of any scheduler's reach.** In that experiment a span then costs 30 µs, and 35 to 100 once searches start, though the host is hurried. With 60% more spans, twice the capacity becomes ten times.
Skips make it worse: unbroken matchers were back at about 22 µs after 14 s, and skipping ones stayed at 35 to 90. Probably each skip ends a challenge before its budget is charged, and the next stretch starts another.

**The third is still missed on real nodes.** [Three runs](../docs/reference/performance.md#overload) of `86ae6c20` with the hurried start are far worse than those above. The capacity had fallen from about 345,000 spans a second to 220,000 or less.
Since the flow leads, `reconstruct` takes 8.6 CPU seconds for a million spans of `marrowgate`, where `46ca3e88` took 5.3. The machine was also fuller. A slight overload still loses too much.

## Blame on full links

A reshuffled burst on full links had 310 traces that said `agent_late` of an agent that had caught up. Its timely batches waited behind its late ones, and the backlog's cause went by the oldest. It now goes by those that are 4 s old.
Eleven remained: the pulse that ended the backlog had overtaken the host's progress. Such a backlog now lingers for up to 3.6 s. Only that run shows the second fault.

## A slow node that kept its seat

With zones 60 ms apart, a node with 7% of a core made 1.2 to 15% of all traces late. The changes for overloads were suspected, wrongly. A line from the controller for each look showed that
the sound nodes called their links filling. Their quickest deliveries dated from before the delay was added, and were forgotten by 2 ms a second. No node is set aside within 10 s of that.

A queue swells and shrinks, and a route does not. So if most of 16 calls are within a tenth of their quickest, that is now the route. Five of six runs then had no late trace.
The other had 4.6%: on the loaded machine a sound node had been set aside before the fault began.

## Spans held in a catch-up

`known_issue_catching_up_holds_no_more_spans_than_usual` allows 253 spans, the peak of a cold start. Steady load holds 50 to 90. One run each, after a cut of 60 s:

| Hosts keep within | Credit | Most held | The drain takes about |
| --- | --- | --- | --- |
| 2 s, as now | 1.5 s | 591 | 8 s |
| 1 s | 1.5 s | 402 | 11 s |
| 0.75 s | 0.4 s | 288 | 16 s |
| 0.5 s | 0.4 s | 305 | 19 s |

What is held is the speed times the time that a tree takes, so a drain holds more by as much as it is faster. Half the speed, in steps that cost more, still fails the test. Nothing was changed.

## Not solved

- The burst on full processors passes its floor of 3,350 spans a second in most seeds only. When one node's bulk jobs wait for seconds, the others stand at their lead while the main lanes rest.
- With a quarter of the linking, only 4 to 13% were in time, of a possible 17.
- A node that joins during an overload ends the slice with each hand-over.
- Seed 30,000,015 fails on `ebd3de8d`, alone among the first 48. The express lane calls 19 callees behind a NAT complete, though their caller's agent is only 15 s late. Probably no such call had joined yet. It has no test.
