# Why `marrowgate` stays near 98.4% of links

**Problem.** The aims are 99% of inferred links and 90% of whole traces. We had 98.1% and 79%. A trace has 17 inferred links,
so 90% of traces needs about 99.2% of links.

Figures are wrong links among 1.54 million: seed 1, 5 cells for 10 s, learned in advance as `reconstruct` does, one run each.
A change of code that should not matter moves a service's count by up to 5%.

## Where the errors were

| service | what is hard | wrong, before | after | model fitted to the truth | all other links given |
| --- | --- | --- | --- | --- | --- |
| `pricing` | two parallel calls, then a long wait | 5,393 | 5,370 | 5,307 | 1,952 |
| `documents` | a quick loop, shuffled after each pause | 3,968 | 4,051 | 3,483 | 378 |
| `api` | calls not awaited; two paths that cross | 3,485 | 2,174 | 1,597 | 26 |
| `rules`, `ranking` | one call, then a wait | 3,838 | 3,705 | 3,747 | 2,442 |
| `inventory`, `auth`, `ledger` | a wait, then one call | 3,719 | 3,636 | 3,739 | 2,154 |
| `catalog`, `search`, `geo` | parallel calls; quick callees | 4,022 | 3,716 | 3,879 | 2,278 |
| `planner` | over 500 requests at once | 2,072 | 2,167 | 2,079 | 668 |
| `profile` | a queue behind a pause | 1,730 | 870 | 1,060 | 16 |
| `gateway` | nothing | 968 | 23 | not measured | 12 |
| links right | | 98.10% | 98.33% | about 98.4% | 99.36% |

Printing wrong requests beside their true paths showed three faults, all mended in `27a530f`:

- `gateway` instances of quiet domains gave up their models for that of a busy sibling, which knew none of their routes.
- Rare calls that are not awaited were learned as background work. Their step was made rarer like any rare step, and so never grew.
- `profile` was just under the crowding at which the lag is followed. Doubt now turns it on too.

Gap densities were also flat within a bin, so two close requests tied. Interpolating (`1b11d41`) gave 0.02 points, and 0.04 to 0.06 on
the real Java and Go captures.

## Two bounds

**A model fitted to the truth.** We let searches see only each request's true calls while the model learned, froze it, and linked
blind with wide searches for all and 30 times the allowance. That is 0.06 points better than blind learning was at the time. So better
learning, such as pooling the evidence of a service's instances, has next to nothing to gain. The gateway is left out, since it then
still borrowed the wrong model.

**All other links given.** To test the model's form as well, we paired neighbouring calls of one class, gave a gradient-boosted
classifier every true link outside the pair, and asked which way round the pair goes. It had about 70 timing features and was trained
on the truth of another seed. It still got 0.64% of all links wrong, in disjoint pairs alone. No real matcher is told the other links:
in a loop or a queue they give the answer away, which is why `documents` and `profile` look easy in that column. Where they tell little,
the two are close. On the same pairs the matcher and the classifier got 2,152 and 1,870 wrong in `rules`, 1,763 and 1,622 in
`inventory`, and 1,835 and 1,562 in `catalog`.

So 99% is not proved impossible. It would need over half of the way from our figure to that of a classifier which knows every other
answer, and 90% of traces would need nearly all of it. The matcher's own expected accuracy is within 0.2 points of its real one.
Load matters most: the first three cells, which leave out the one at twice the mean load, get 99.0% of links and 88% of traces (seed 3).

## Tried without gain

Only the penalty was more than a changed constant or a script, so only it has a commit.

| approach | result |
| --- | --- |
| Wide searches for all, 30 times the allowance, the lag everywhere | 98.34% when the usual settings gave 98.26%, for about twice the CPU |
| Exact solving of each contested group, with densities fitted to the truth | `rules` 2,066 wrong by exact marginals and 2,081 by the best assignment, against 2,209; `ranking` 1,641 and 1,635, against 1,496 |
| A learned penalty for serving inputs out of order (`cc229d8`) | `api` 1,566 but `profile` 1,078, where a shifted order then holds. Links +0.02, whole traces -0.1 |
| Following the lag in every sweep | `profile` 695; 98.30% in all, against 98.31% |
| Plan states leaning six times more on their general state | +0.01 on seed 2, and -0.2 on DeathStarBench `media` |
| Capping rivals' prices in wide searches, to find paths that cross | +0.004 on seed 2, and -0.1 on the real Java capture |
| Four times the memory; more smoothing of gaps | no change |
| Not skipping to the end of a known queue | +0.02 on seed 1, nothing on seed 2 |

## The callee's record

It arrives later and on another host, so we measured its worth before building anything. We took every link whose true parent was
`reconstruct`'s choice or its first runner-up, and whose callee was recorded. A gradient-boosted classifier said which of the two, trained on the truth of
alternate half seconds and tested on the rest. From the caller it had both confidences, and the methods, times and statuses of the call and both requests.
From the callee it had the instance, status, duration, own time and network time, and the size, depth, methods and errors of its *true* subtree.

| wrong choices (log loss in bits), mean of three fits | `marrowgate`, 3 cells, seed 301 | `incident`, seed 302 |
| --- | --- | --- |
| links with such a choice | 16,552 | 41,500 |
| the matcher | 3,978 | 8,743 |
| the caller's records | 3,996 (0.674) | 8,729 (0.624) |
| and the callee's | 4,008 (0.676) | 8,721 (0.624) |
| and another call's callee, as a control | 4,015 (0.676) | 8,703 (0.624) |
| and a planted field: the true parent's duration, with 30% noise | 2,538 (0.468) | 6,358 (0.476) |

The test finds a planted signal, and finds none in the callee. Nor would a callee that gave away its parent's method mend much. It is recorded, and the
true parent's method differs from the chosen one's, in only 380 of 7,947 wrong links on `marrowgate` and 8,438 of 41,520 on `incident`.

This holds for the simulator, where a callee's work does not depend on who called. Real services may differ, where a request's content sets both the
callee's work and its own. In DeathStarBench `hotel` and `media`, 15 of 18 kinds of call come from just one method; the other three are `compose-review`'s.
