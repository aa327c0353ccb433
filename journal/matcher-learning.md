# Learning plans blind, without feeding on mistakes

**Problem.** The matcher learns from its own beliefs. A search that misses the true path teaches a wrong step, which makes the next
miss look normal. Nearly every large loss that we met was such a loop, and each showed at once in the learned plan, printed beside
the true and chosen paths of a few wrong requests. Figures are as in [matcher.md](matcher.md).

| loop | how it showed | what broke it | before | after |
| --- | --- | --- | --- | --- |
| Open requests, with no response to land on, took calls by steps never seen | `node`: 59% of fan-out requests "make no call" | an open request only follows a known plan; bids are limited | 70.9% | 97.2% |
| A fan-out in a new order needs several novel steps, so the plan learns to drop the early call | `node-incident`: new connections delay the first call | teach one fan-out in four in another order, at a fifth of the weight (`45b6a85`) | 94.7% | 97.8% |
| Leaving out a quick call barely changes the timing, so it becomes background work | a real Node service: every Redis call had no parent, even when taught the truth | count inputs just before each call against those just after (`0a759a5`) | 44.5% | 67.2% |
| Calls of many requests in one packet look like a perfect fan-out | the same service: gaps of 0 µs | such a tie counts as an ordinary gap, and is ordered by `seq` | 57.2% | 67.2% |
| Making no call explains any request | a real Python service that waits after its only call | that step is discounted while the process is cold | 35% | 52% |
| A narrowed search misses long waits, learns that they are short, and then needs more work | a simulated service that waits 90 ms | steps with waits always see all their candidates | 68% | 97.6% |
| A losing hedge shows only its start, and outlives its request | half of the hedges had no parent | expect a timed sibling to outlive (`b9f4ab2`) | 80% | 99.6% |
| A path cut off at 24 calls skips the anchor | one request took 200 calls of others | such a path is credible only in a known loop or a quiet process | 94.1% | 98.9% |
| Old gaps outvote new ones | the first second after gaps grow tenfold | notice the jump in badly explained requests, and discount old gaps | 64% | over 93% |

Rare steps are also made rarer, `p²(1+k)/(p+k)` with k = 0.1, so that one which only mops up mistakes dies out. With k = 0.5 `java` fell
to 91%, because the real orders of a fan-out each have a small share.

## Wrong guesses

- **Estimating the share of unexplained calls all the time.** It is right while plans are unknown. Afterwards it fed on
  itself: `java` left 1.2% of calls alone, and 0.1% without it.
- **Learning optional steps in proportion to the square of the belief,** to starve junk. It starved real fan-outs too: `java` 97.2% against 98.3%.
- **Searching again only where it pays 10% of the time,** not 3%: nearly half less work on wide searches and 0.4 points lost on `go`.
- **Exploring for 150 requests of a new method,** not 30: 6 points better on the hard Node service, but 0.7 worse on long plans, and it spent the
  allowance that kept another service right.

## Failures

Reactions to a failed call are learned for each callee and attempt, outside the plan, from a prior of 35% retry, 35% fail at once,
15% fail when the other calls return and 15% carry on. A retry leaves the plan's state as it was, so calm traffic has already taught the rest.

In the simulated incident the first failure's service was right only 70% of the time. A quarter of failed requests had got no failed call
at all, nearly all on the Java process, where the search lost the path long before its end. Working back from the failed response
to a call that failed just before (`c49bf85`) gave 93%. Keeping unwanted calls for 8 s after their end, not 2 s, raised links in failed requests from
92.5% to 94.6% on Node and from 92.9% to 96.7% on Python; we keep 6 s, to stay inside the deadline for a trace.

[matcher-incident.md](matcher-incident.md) takes the incident from there.

## Deploys, at first

This section and the next describe `11abb25`. [matcher-deploys.md](matcher-deploys.md) has what replaced them.

To test a deploy we gave every method another's plan at second 12. The real captures were back within 2 points in 10 s. But on two seeds of four, `busy`'s
Go process entered a haze, where few requests get a search for novel steps, and stayed at 9% and 17% of links. A cold start does far better than
that, so a warm model was given up when doubt stayed over 45% and gaps had not grown (`804150a`). The test on gaps kept the plans through a slowdown,
where the Java process's doubt reaches 41%. The same seeds then got 94% and 98% on that process.

The aim of 2 points was still missed. What we saw left was a wrong plan that fits fairly well, such as one
call of a fan-out learned as not awaited, and it raises too little doubt. Over four seeds the busy processes then got 96.0%; making such steps rarer
again gave 95.5%, and not seeking them after a sibling 95.8%. A toy process with gaps of 0.6 ms recovered only from 24% to 70%, of 94%.

How much is lost depends on which plans change places. A script rotated the names of `busy`'s four methods, in alphabetical order, from second 12.
These are points lost by the four busy processes over seconds 22 to 30, with `--live`, against the unaltered run.

| seed | 301 | 302 | 303 | 304 | 305 |
| --- | --- | --- | --- | --- | --- |
| rotated by one | 0.0 | 0.1 | 0.0 | 0.4 | -0.1 |
| by two | **3.0** | **3.5** | **2.7** | **19.6** | **9.8** |
| by three | 1.9 | **2.4** | **2.1** | **9.0** | **8.1** |
| new names instead: plans start empty, and the rest of the model is kept | 0.0 | 0.0 | 0.0 | 0.1 | -0.1 |
| a cold start at second 15 | 0.1 | 0.0 | 0.0 | 0.0 | 0.0 |

**The limit was in noticing the change, not in the input or the time allowed.** Forgetting everything, even 3 s late, loses nothing. Keeping the wrong plans
does not mend itself: in the four worst runs, seconds 28 to 30 were only 0.4 to 2.8 points better than seconds 22 to 24. Those are the Go process, at 52% to 81% of links with a
mean confidence of 78% to 83%. That flags the instance, but was far from the 45% of doubt at which plans were given up. The milder losses come with a confidence of 92% or more.

## Hints that turn false, at first

A script gave the real Go capture exact thread ids, and from second 12 random ones out of four. Figures are links right with `--live`, one run each.

| thread ids | second 11 | 12 | 13 | 14 |
| --- | --- | --- | --- | --- |
| none | 98.6% | 97.9% | 98.5% | 98.7% |
| random throughout | 98.2% | 97.9% | 98.2% | 98.7% |
| exact, then random | 99.4% | **92.8%** | **97.4%** | 98.3% |
| the same, withheld from 250 ms after the change | 99.4% | 97.0% | 98.5% | 98.7% |
| withheld from the change on | 99.4% | 98.1% | 98.3% | 98.8% |

The aim is to lose nothing. Noticing within one round would leave a loss of 0.9 points for a second, against 5.1.

## Not done

Instances borrow the best model of their service, but do not add their evidence together: class numbers differ between models, and a
borrowed model was already within a point of steady accuracy in its first second. Pooling can at best approach a model fitted to the truth, which gained
0.06 points on `marrowgate` where 0.7 are missing, and four times the memory gained nothing ([matcher-limit.md](matcher-limit.md)). The processes that miss
in `incident` and the Java capture are each their service's only instance. The callee's record is not used; the same page measures it.
