# A flow that begins badly, and what the flow's cost is made of

Figures are links right, one run each, by the `replay` example unless said. The machine's load was 45 to 140 on 32 cores. Runs in turn differed by 40% in cost,
so only costs that were taken side by side are compared. **The real recordings here were tuned on.**

## The problem

Once the flow led every process, real Express got **4%** of its links on a healthy recording, where the search had got 92%. No test showed it. A comparison of both builds on all real recordings did.

We guessed a false pool. The plans showed the cause: every gap was 10 to 60 ms, where the true ones are 1 to 2. Long gaps let a wrong plan explain anything, and that plan confirms them.
A start from second 0, 1 or 2 got under 5%, and one from second 6 got 92%. The flow expected under 20%, but a process that pipelines was never challenged.

## What was tried

Cold starts on four slices of 7 s, by the flow alone.

| for the first 3 s | healthy, from 0; 1; 2 s | after an overload |
| --- | --- | --- |
| as before | 5; 4; 3 | 2 |
| a slow step is 11 ms, whatever the median gap | 42; 49; 6 | 71 |
| a gap teaches 0.7 times less for each bin beyond 2 ms | 57; 50; 19 | 60 |
| **both** | 47; 52; 24 | 67 |
| gaps teach by how plain their output is | 7; 3; 6 | 69 |
| all gaps teach a tenth | 41; 47; 14 | 67 |
| the search | 61; 62; 58 | 57 |

Teaching all gaps a fifth on top of both was better here, but in every process it took a fixed delay of 5 ms from 99.8 to 3%. What was kept takes that to 96%, and real Node's first seconds from 86 to 93%.

Strictness does not help a flow that is already lost. So that faces **a new flow on trial**, which alone took the healthy recording from 4 to 86%. Simply restarting was not built: a flow in a slowdown expects as little, and has the right plans.
And under 70% nothing spares it the search any more. On a recording that starts in an overload, a smaller lead or shorter rests for trials changed nothing, and settings that were nearly equal gave 5 to 47%.

**Sizes** were evidence that only the search read.

| | real Express, from 6 s | the shop | a Go service |
| --- | --- | --- | --- |
| none | 88.6 | 97.1 | 78.4 |
| a step's own sizes | 93.8 | 98.0 | 77.8 |
| a call's size less its request's | 90.4 | 97.2 | 83.0 |

They do nothing on `production`. With all of this, by `reconstruct --live`:

| | before the flow led | at first | now |
| --- | --- | --- | --- |
| the healthy stack | 95.9 | 65.2 | 95.9 |
| the overload at the start | 37.5 | 2.4 | 44.4 |

The other recordings moved by -0.1 to +1.1 points overall. Two services lost 2 points. The stack's traces were 1 to 4 points worse calibrated, before the ratings were fitted again.

## Smaller mends

- **Background calls** on `production` were left alone 98.0, 97.6 and 98.7% of the time on three seeds. Most of the rest were a timer's first ticks, taken by the only open request and rated 0.99.
  A rare class had its prior of background work only among several requests. Giving it that unless a lone request waits made it 98.8, 98.3 and 99.3%, and more for a class's first calls 98.8, 99.1 and 99.6%.
  Counting earlier calls outside requests gave nothing, and nor did doubting a call that outlives its request. Twice that prior cost one service of `marrowgate` 0.25 points of links.
- The floor for repeating a call failed two tests without loops. A young model has seen more calls than responses, so the floor now waits for 3 s.
- `incident`'s Node process got 97.9%. The flow took the lead in the round in which the slowdown began, since the requests that were scored all came before it. It may no longer do so on a tie: 99.3%.
- Two requests that waited for 5 minutes lost their second calls when they moved. A new linker meets all their calls in one round, so nothing had marked them as waiting.

## Cost: the aim is missed

We expected that outputs with one cause paid for propagation. They did not: in calm processes 86% are settled by the first pass, and propagation is 6% of the profile. The first pass is 36%, learning 8%, and copying 9%.

| change | outcome |
| --- | --- |
| A class whose outputs have one cause teaches one in 4 and then 16, and scans a seventh | 7% cheaper, and one service fell from 99.1 to 98.4%. Not kept, and never committed |
| A process that expects 95% gets a tenth of the breadth | 4% cheaper, for 0.15 points. The same |
| A call that a rare value names is settled, and keeps its label | 0.03 points. Its gain was within the noise. Kept |
| A slowdown must stand out from the process's usual pauses before the search is woken | `marrowgate`'s planner went from 37 to 29 µs a span. Kept |
| No search for a crowd with shared values | One crowd went from 137 to 33 µs, and **from 96.3 to 94.4%**. Kept |

`marrowgate` from second 5 on costs 10.6 µs a span, against 12.6 before these, and 6.7 with the cheap matcher in a less optimised build. A calm span costs 4 to 5 µs with no function over 4%, so it needs less data for each node. A call after a wait has 32 sources.

**The search still has `production`'s Go process.** Its flow expects 61% after 2 s, which is under the 70% that always brings a challenge. The search wins, and kept running for the whole of one run with probes, where it was **55% of all linking**.
It got 91.4%, and the flow alone 90.7%. Sparing a young flow with shared values would halve the cost, but other seeds have put that flow at 89%.

## What the search still needs

The six parts below were turned off together, and the tests that failed were run again with the last two on.

| part | outcome |
| --- | --- |
| guesses for long requests; rating by exclusion | No test needs them. Deleted |
| `jobs` | No test needs it, but without it the search leaves 79% of a queue's jobs alone, against 99.8%. Kept |
| `arrivals` | No test needs it. Kept, since it keeps a challenger from a sure wrong plan |
| `waits` with `last_calls`; `runs` | Without both, three tests get 43 to 57%. Kept |

`link` is no smaller for it.

## New seeds

The storm is 30 s of `production --scale 0.02` from a cold start.

| | links | must | busy instances |
| --- | --- | --- | --- |
| with evidence, seeds 7301; 7302 | 96.1; 95.5 | 95 | the Go process 91.9; 91.7. **On 7302 `booking-status` has one at 89.5**. That service got no more before the flow led |
| with probes, 7303 | 98.1 | 97.5 | the Go process 91.4 |
| from timing alone, 7301 | 87.4 | 86 | the Go process 56 |
| a fan-out to 50; loops of 12 and 40, after 5 s, 7304 | 92.9; 98.7; 95.7 | 90 | |

Sure links were at least 91% right in each instance's worst 5 s. None of this went through a live cluster.

## Not solved

- The cost, and the size: about 31,000 lines, against a must of 15,000.
- A process with a tenth of its calls observed gets neither a trial nor the search, however poor its flow.
- A recording that starts in an overload still gets under half of its links, at up to twice the CPU, since both engines and a trial may run at once.
