# Following a process that changes

**Problem.** A model that is right today is wrong after a deploy, a slowdown or a change of thread pool, and it then teaches itself its own
mistakes ([matcher-learning.md](matcher-learning.md)). The aims are to be within 2 points 10 s after a deploy or a cold start, and at once on a new
instance; to follow a tenfold slowdown from its first second; and to lose nothing to a false hint.

`scripts/measure_changes.py` alters recorded processes at second 12, and compares each run with one in which things had always been as they end up.
Figures are links right with `--live`, one run each. Those marked † come from a commit's message and were not measured again.

## Deploys

At `11abb25` plans were given up when over 45% of links stayed in doubt. When `busy`'s four methods exchanged plans, 9 of 15 runs lost over 2 points, and
the worst 19.6. Wrong plans that fit fairly well raise too little doubt. A cold start 3 s after the deploy lost nothing, so the limit was in noticing.

Three parts replace that rule (`3251352`, `d20be2a`):

- **Drift.** Each method's usual steps are noted once it has settled, and later requests are compared with those, not with the model, which soon learns
  whatever they seem to do. Gaps and the order within a fan-out do not count, since a slowdown changes them.
- **Collapse.** In a very crowded process old plans always find some path. There, doubt that rises from under 12% to over 30% counts too.
- **Trial.** Either starts a second matcher, cold, beside the first. Its model is taken only if it explains the same requests better. Forgetting outright
  would be cheaper, but a cold start in a slowdown is far worse than old plans. Trials take a twentieth of the time, beyond a few in a row.

| points lost by `busy`'s Go process, seed and rotation | 504, 2 | 504, 3 | 505, 2 | 505, 3 |
| --- | --- | --- | --- | --- |
| no trials | 7.7 | 0.6 | 16.8 | 7.0 |
| trials on a collapse only | 0.0 | 0.6 | 0.0 | 7.0 |
| on drift only | 0.0 | 0.1 | -0.1 | -0.2 |
| on both | 0.0 | 0.1 | -0.1 | -0.2 |

Drift alone does for these. The test for a collapse is what rescues a slow start, below.

A trial first needed 1% of links in doubt. On seed 503 the Node process drifted, left a call out of one plan, and was sure of all the rest: 94.0% of links with 0.6% in doubt.
Calls with no parent now count as well (`574f080`), and it gets 100%. On seed 505 its challenger was 2.6 standard errors ahead, of the 3 needed, when its 4 s ran out, and 3.4 points were lost.
One that is ahead now has 8 s (`3b2d127`).

We also tried holding trials off while a slowed process has twice its usual requests open. On seven slowed processes it saved one trial of the four that ran,
and changed no second's accuracy. All four had been lost anyway. It was not kept.

**One miss remains.** With three rotations on seeds 501 to 505, the worst of 60 processes loses 0.5 points. Those seeds led to the last two changes, so we also ran the Node and
Python processes of seeds 521 to 530: 59 lose 0.5 or less, and one loses **4.2**. It is the Node process again, with the same call left out. Drift was found within a second, and two trials ran.
Both challengers began 2 nats a request behind, and were 0.6 behind and closing when their time ran out. The plans were then accepted. Also extending a challenger that expects more
links right changed nothing. So the limit is in how fast a challenger learns, or how soon it is judged, and not in the input: Node's other runs get 99.8% or more. Judging by the trend was not tried.

## Cold starts

With gaps of a millisecond or more, each step has many candidates. A wait, or a call that is not awaited, is then found long before the true steps, and
explains enough to keep them out.

| approach | gain on such processes |
| --- | --- |
| A strict challenger, with next to no belief in either, where plans were never right (`fc7c37a`) | 3 points†, for 60% more work†. It starts amid the calls of older requests, and is judged between two wrong plans |
| A strict first model (`9597bfa`) | 11 points†; 8 on average over 19 new runs |

| just before and after `9597bfa`, whole runs | before | after |
| --- | --- | --- |
| 500 at once, 60 ms calls, gaps of 1 ms | 50%, 81%, 60% | 86%, 82%, 74% |
| the same with gaps twice as spread | 31% | **21%** |
| the same with gaps of 2 ms | 9%, 16%, 10% | 10%, **8%**, **8%** |
| 500 at once, 185 ms calls, gaps of 2.5 ms | 96%, 98%, 98% | 97%, 98%, 98% |
| gaps of 4 ms | 18%, 20%, 62% | 44%, 61%, 69% |
| gaps of 6 ms | 7%, 7%, 26% | 35%, 17%, **23%** |
| 100 at once, gaps of 10 ms | 82%, 69%, 31% | 83%, 73%, 33% |

`busy`, `incident`, `marrowgate`, the public traces and the calm captures gave the same figures as before. The Node capture with a slow callee gained 0.3. [matcher-shapes.md](matcher-shapes.md) takes the strict model further.

One cold start in five† of a Go or Java process left the quickest call of a fan-out out of its plan for good, at a cost of 1 to 7 points†. Finding it takes two novel
steps at once. A young fan-out is now also taught with the stray calls sent amid it (`25d6b94`), and a call that ends inside its request is taught as not awaited at less weight (`3251352`).
We could not show that loss again: on eight new seeds the two processes average 98.20% with both, and 98.18% with neither. Both stay, on the older evidence, and a strict model builds its fan-outs with the first.

### A start that is slower than what follows

A process often starts behind a backlog. What it learned then was kept for good, since only one that had once been sure could collapse. Now over half of links in doubt is enough for any warm model (`9ce9b8e`).

| links right | before | after |
| --- | --- | --- |
| gaps of 10 or 20 ms for 2 s and then 1 ms, seconds 7 to 9, six runs | 1% to 48% | 99% |
| two captures of a Node.js service that starts behind a backlog, seconds 3 and 4 | 20%, 29%; 14%, 15% | 91%, 100%; 99%, 100% |

It costs where nothing can be gained. With gaps of 6 ms throughout, two vain trials raised a 20 s run from 12 s of CPU to 21 s; later ones are rationed. On a process saturated from its start it doubled the CPU, so such a trial
waits while open requests outnumber open calls by 200.

## The first second of a slowdown

A shift of gaps was noticed when 30% more requests than usual were badly explained. In a crowd most requests find some path through the new gaps, so that share
was only 12% to 56%, and it fell as the model half learned. One process's typical gap took 2.3 s to reach the true one.

Quick gaps tell more. In a calm process about 70% of the latest reactions are within one and a half typical gaps, and within two rounds of a slowdown under 10% are. That is now a second test (`76f5afb`).

| gaps grow from second 8 | seconds 8 and 9, before | with the test | and the lag forgets too | second 10, now |
| --- | --- | --- | --- | --- |
| 0.4 to 4 ms, 500 at once | 46%, 54% | 61%, 71% | 62%, 72% | 71% |
| 0.25 to 2.5 ms, 1,200 at once | 39%, 43% | 46%, 53% | 53%, 55% | 57% |
| Go, tenfold, 1,200 at once | 68%, 74% | 74%, 75% | 75%, 75% | 81% |
| Java, twentyfold, 1,200 at once | 58%, 63% | 60%, 63% | 64%, 64% | 63% |

The first second is still up to 9 points below the third. Beginning the haze sooner gained about as much as the lag's forgetting on two of these, and lost 2 on Go.
Applying the test during a haze too changed nothing. `incident` and the real captures moved by 0.04 at most.

## The first second after one

On `incident`, seed 501, at `af86961`, the four busy processes get 98.4% before the slow phase and 87.7% in it. The next three seconds get 90.9%, 98.1% and 98.8%. We suspected a poisoned
model, and then the allowance of work.

| approach | that first second |
| --- | --- |
| as it is | 90.9% |
| told when the slow phase ends, and given back the model from before it | 90.6% |
| the same, only its gaps and lag | 90.6% |
| four times the allowance | 91.0% |
| spells that inherit a fifth as much from the last | 91.2% |
| waiting 3 s for rivals, not 1 s | 85.4% |

So the model is not poisoned. **For the process, the slow phase is not yet over.** A quarter of that second's calls belong to requests that began in it, whose paths
run through its long gaps and timeouts. They get 79%, and calls of equally old requests get 82% within the slow phase. That is 4.8 of the 7.5 points.

The rest is a burst. Slow calls return along with new ones, so calls rise by up to half and queue: Java's median gap reaches 5 to 19 ms for a tenth of a second, and Go's 6 to 8 ms.
Of new requests' calls, 54% belong to one that met a gap over 2 ms, against 31% in calm seconds. They get 91.9%, against 95.9%. The others get 98.2%, against 99.5%.

At `9ce9b8e` seeds 501 to 503 lose 7.7, 8.0 and 7.0 points in that second, and 0.3, 0.7 and 0.9 in the next. At `11abb25` seed 501 lost 9.6 and 0.5.

## Hints that turn false

An exact thread or size hint outweighs timing, so once false it goes on confirming itself. That cost up to 18 points† for a second. Each round now checks such hints on its
newest requests before deciding any, forgets one that errs twice as often as expected, and searches again (`3251352`, `370f199`).

| points lost in the first second after exact threads turn random | without the check | with it |
| --- | --- | --- |
| the Go capture | 2.2 | 0.1 |
| `busy`'s Go process, seed 504 | 8.7 | 0.2 |

The worst of 20 simulated processes loses 0.5. That is near the noise of one second: others gain 0.4.

The test of this was once moved to an easier process (`71accd7`), since the first learned a wrong plan from its cold start. That one now gets 98%, and is tested again.

## Hedges

A hedge lies among hundreds of calls like it, and one that loses leaves no mark on its request. Searches found them by luck, and never at a few hundred requests at once†.
But a call that stays open past the timer is followed by a stray at just that delay. That peak is now looked for, and suggested to the plans (`3251352`).

| | without | with |
| --- | --- | --- |
| half of the calls hedged, 16 seeds | 4 under 95%, the worst 80.3% | 99.5% to 99.8% |
| a deploy brings rare hedges to one of two methods, 4 settings | 94.5% to 95.5% | 99.7% to 100% |

These are the processes of the tests. The simulator makes no hedges, and none was measured on a real service.

## Millisecond clocks

The script at first left background calls uncut. One of them made a round's clock count as fine, whole milliseconds passed for a fixed delay of 4.8 ms, and a Node process stayed
at 2% of links. A few fine times now change nothing (`176f410`), and it gets 97%. With every time cut, the Node, Java and Go captures get 98.4%, 85.5% and 71.6% from second 22 on.
