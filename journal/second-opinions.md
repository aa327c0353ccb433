# Second opinions, and what the search can spare

## The problem

Linking was 38% of the worst day. A quarter of that went to work whose links are thrown away: challengers, audits of probes, proofs of the cheap matcher, and the search's replay of itself.
Where a host has no probes, one crowded Go process took half of the rest. The aim was 3 µs a span on `production` with probes. **It was missed:** about 5 are left on an idle machine, by estimate.

## Method

Thread CPU time in `replay`, with old and new side by side on a 32-core machine that ran at two to ten times its capacity. That makes every figure about twice an idle machine's, so only ratios count. Equal runs differed by up to 20%.
The build has `opt-level` 2 and no link-time optimisation. No live cluster was run for this page.

## What was kept

| Change | Cost | Links |
| --- | --- | --- |
| Challenges get a twentieth of the time; a process with evidence starts with the flow; audits end early; a vain proof rests longer; order is weighed more cheaply | With probes, −20%. Real Go, −35% for the proofs alone | +0.2 |
| A crowd with some shared values stays with the flow | Its own cost halves. With values, −25% | −0.1 on one seed, and +0.45 on another |
| An audit ends once it has hardly contradicted the rule, or misses half | With probes, about −5%, which is within the noise | The same |
| A pipelining flow that expects under 85% must win like any other | `healthy`, −30% | **`healthy`: 87.2 to 95.3%** |
| The search no longer replays itself to correct its ratings | Nothing that showed | The same. [Worst-case bounds](worst-case-ratings.md) cover what it corrected |

Three runs of each, in µs a span. The last column also has [plain requests](../docs/internals/flow.md), and the middle one has only the table's first row.

| Input | Before | First row | All but the last change to crowds |
| --- | --- | --- | --- |
| `production`, probes, 30 s | 12.4, 13.0, 13.5 | 9.9, 10.2, 11.1 | 9.1, 9.2, 9.8 |
| The same for 10 s, with no probes on the Go process's host | 30.2, 32.9, 34.7 | **34.0, 36.7, 38.0** | 18.5, 21.3, 22.0 |
| `marrowgate`, 12 s | 11.4, 13.2, 14.4 | 9.0, 9.2, 13.9 | 9.8, 11.7, 13.1 |

The first row alone made the second input dearer: the flow started, and the search challenged it at once and won. The flow rates that process 13 points too low, so it loses contests that it draws in truth, at 91.8% each.
That is why the rule for crowds goes by evidence and not by the score. A threshold of a fifth did not hold, since only one call in seven has a value in the storm.

`.ci/checks/accuracy` now has three recordings of the real stack. No test had seen the 8 points that the contest cost one of them.

## A pool that mixes its requests

The search used to ignore the threads of a pool that runs steps of many requests (K903). On one recording of a saturated Java pool, with its observed parents taken out and used as the truth, that left 5.7% of links right.
Following the threads gives 19%, and none is sure. Those links were then rated 49% on average, so they are now rated 0.15 at most, which gives 16%.

## Tried in vain

| Option | Result |
| --- | --- |
| One budget for challenges and trials | A deploy sets off a challenge first, which left none for the trial: 17% of links where 91% are needed. They share the code, and each has its own account |
| Challenging only under 92%, not 97% | `marrowgate` −12%, with the next row. But five tests lost accuracy, in background work and parallel calls |
| No challenge for a cold crowd | Three tests lost, one by 2 points of links |
| A wider margin for the flow to take the lead | No saving |
| Ending an agreeing audit at any doubt under 20% | A rule that later turned wrong was no longer overruled |
| Copying an edge's ends into it, and a series for faint edges' power (`828df8cf`) | 153 µs before and after |

Every bound of either engine buys links. The flow's rows are for the crowded Go process, which gets 91.8%. The search's are for real Go, at 97.8%, and real Java, at 98.7%.

| Narrower | Cost | Links, in points |
| --- | --- | --- |
| The flow: 12 edges for 48 | −12% | −4.0 |
| Edges of 1.5% of the weight, for 0.4% | −22% | −2.6 |
| Twice the tolerance | −18% | −3.3 |
| Two sweeps for three; 8 labels for 16; 64 nodes scanned for 112 | −6%; −3%; none | −0.4; −0.7; −0.4 |
| Passing over edges under 0.01% when labels are summed | −9% | −0.1 to −0.3 |
| The search: one pass for three | −18%; −22% | −0.05; −0.12, and −0.2 in Node's incident |
| Repeating a search only if it pays one time in eight | −6%; −8% | −0.12; −0.17 |
| A deep beam of 60 for 200 | −5%; −8% | −0.06 |
| Five times the cutoff | +19%; −8% | −0.3 |
| Order only in the first sweep | −34%; −6% | −0.3; −0.06 |
| No chains and reviews in a haze, which are 1,500 lines | −6% on `incident`'s Go process | −0.45 there |

## The distance from the floor

On real Go the search tries 147 calls for each span. 23% of those become arcs, and 3.7% stay in a lattice. First searches are 35% of that work, and later ones the rest.
At 5 ns a try, which would take tries in vectors, that is 0.7 µs a span, against about 30 now. No function has a fifth of the time, and each try branches on a dozen kinds of evidence. So arrays and vectors need a new search with fewer kinds, which was not written.
Threads within one process would shorten a step and save no processor time, and were not built either.

Lending a service's verdicts was not built. All instances start together on the worst day, and the budget leaves later challenges about 3% of the time.
