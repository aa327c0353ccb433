# Confidence where there is little signal

**Problem.** The aim is a calibration error of 5 points where accuracy is under 80%, and 2 elsewhere. With independent gaps of
milliseconds, confidences were 11 points too high on the input that we knew, and up to 35 on new ones.

The inputs are one simulated process with four plans and unordered, lognormal gaps, named by median gap and requests at once; a second,
simpler generator; and the real captures with their times cut to whole milliseconds. Figures are from one run each.
The steps are in the order in which we took them, so each section's figures are for the matcher of its time.

## Millisecond clocks

Gaps that are exact multiples look like sharp peaks to a histogram, so a gap of zero counted as strong evidence. Each gap is now spread
over the middle half of its millisecond by a hash of its two spans (`27a530f`).

| links right (calibration error) | Node | Java | Go |
| --- | --- | --- | --- |
| as they come | 84.1% (7.6) | 86.0% (6.1) | 36.0% (35.9) |
| spread over the whole millisecond | 98.2% (0.5) | 77.7% (3.7) | 55.1% (5.5) |
| over its second half | 97.9% (0.4) | 82.1% (1.4) | 52.0% (6.1) |
| over its middle half (kept) | 98.1% (0.5) | 83.3% (1.3) | 57.4% (4.2) |

## From belief to confidence

We recorded belief, mean doubt and the share of calls left alone for each link of 18 runs, and fitted four maps.

| map | worst error | runs over 5 points |
| --- | --- | --- |
| a power that grows with doubt, as it was | 33 | 13 |
| the same, refitted | 26 | 12 |
| a power and a discount | 26 | 8 |
| the same, with the share left alone | 26 | 9 |
| a power, and a discount that is steeper in a haze | 16 | 9 |

The kept rates (`5d5e437`) lie between the third and the last. In a haze they made the starved Java process of `incident`
report 61% where it got 73%, so the discount there now starts at a doubt of 20%, not 10%. Before that change, on new seeds:

| input | links right | error before | after |
| --- | --- | --- | --- |
| 2.5 ms, 500 | 85% | 6.7 | **8.3** |
| 4 ms, 500 | 11% | 34.4 | **12.8** |
| 6 ms, 500 | 26% | 7.8 | 4.6 |
| 12 ms, 500 | 14% | 9.4 | 1.4 |
| 10 ms, 100 | 67% | 5.9 | 2.9 |
| the second generator, 3 ms | 6% | 9.4 | 3.1 |
| the Go capture in milliseconds, which was among the 18 | 68% | 8.7 | **5.2** |

## Wrong plans

In this range a process may settle on a wrong plan, and its beliefs do not show it. At the same mean doubt, links believed at over 0.9
were 98% right in one run and 4% right in another, where a fan-out had been learned for the wrong method. With the right plan, beliefs
err the other way: at 2.5 ms they are 3 to 8 points too low. No map of beliefs can serve all three.

**Time-shifted decoys** should tell them apart, so we moved every call 250 ms later and linked that from the learned model. The matcher was as
sure of nonsense as of the real input, or surer: a mean confidence of 0.46 against 0.21 at 4 ms, 0.49 against 0.39 at 12 ms, and 0.43
against 0.53 at 10 ms and 100 requests. The model went on learning in both. Competition for calls makes beliefs sharp whether or not a true path exists,
and the check would double the work. It was a script, and has no commit.

**Finding the right plan** would mend accuracy too: taught the truth, the 4 ms process gets 74% instead of 16%. A novel step is
tried on only the next three calls, and a wait explains whatever is left.

| change | result |
| --- | --- |
| no class over 2% background work | fewer calls left alone, and no more of them right at 4 ms |
| novel steps tried on 20 calls, and waits 70 times less likely | 53% at 4 ms, and 81% against 67% at 10 ms |
| the same only where many calls fit in a gap, taking cold gaps as 1 ms | 61% at 4 ms, but a cold `marrowgate` loses 0.1 points and costs more |
| the same only once gaps are known to be long (`57e7e52`) | of eight new runs, two gained 15 to 21 points and three lost 7 to 32 |

None was kept then. The runs that went wrong had mean confidences under 90%, which flags the instance.

## Can anything in the output correct it?

We ran the unordered process of `scripts/plot_accuracy.py` for 20 s, at the five settings of gaps and requests above, on seeds 302 to 304. `reconstruct` got 6% to 91% of links.
Each correction was fitted to the truth of two seeds and judged on the third. The last but one is a check by repetition: whether `--live`, which learns separately, chose
the same parent.

| correction | median error | worst | of 15 runs, over the aim |
| --- | --- | --- | --- |
| none | 7.4 | 14.2 | 12 |
| the best rising map of confidence | 5.8 | 11.5 | 13 |
| logistic, also given the run's mean confidence and its share left alone | 6.0 | 14.2 | 11 |
| the same, also given agreement with a second run | 8.6 | 20.2 | 11 |
| a rising map fitted to the truth of the run itself, on half its links | 0.7 | 2.8 | 0 |

Each run has a map that meets the aim, but nothing that we can see says which. Mean confidence was from 7 points too low to 13 too high. Two runs at 6 ms and
4 ms said 32% and 31%, and of the links that they made 28% and 18% were right. At 12 ms one seed was 0.1 too high and another 12.4. Every run's mean confidence was
under 86%, so the flag for 90% was sounder than the figure.

## A replay whose links are known

Since each run has its own map, the matcher now measures it (`101fb46`). A copy of the matcher links the decided requests again, each moved to a
random time with the calls that it was given. That traffic is as crowded as the real one, and its true links are known. The copy's excess
at each level of confidence corrects the real links. It runs for 20 s and rests for 120 s. While it runs, CPU rises by about 60%: the 16 runs below took 117 s against 72 s.

The first version had a fault. The copy judged for itself whether it was in a haze, and often differed from its original. Beliefs are too
modest out of a haze and too sure in one, so the correction then had the wrong sign. It also stopped in a haze with little doubt, which is just where firm bids hide the doubt.

These are 16 runs with 66% to 97% of links right, on top of `af86961`: gaps of 2.8 and 3.2 ms at 500 requests, 8 and 10 ms at 100, and two of the second generator.
The variants were switches in one build, and have no commits.

| variant | mean error | worst | over the aim |
| --- | --- | --- | --- |
| no replay | 4.0 | 6.2 | 11 |
| the first version | 3.5 | 7.8 | 9 |
| count its links only while both agree on the haze | 2.5 | 5.2 | 7 |
| the copy takes its original's haze | 2.1 | 3.8 | 5 |
| and runs in any haze (kept) | 1.9 | 3.1 | 5 |
| and judges only requests whose links all had a confidence of 0.4 | 2.0 | 3.7 | 5 |
| as kept, with one correction for a haze and one for none | 1.9 | 3.1 | 5 |

The last also lost the flag of a process whose haze ended as its traffic drained.

Loops of up to 12 calls at 500 requests at once gain most. They get 74% of links with the right plan. With no replay they claim 98% and are
not flagged. With it they claim 75% from the fourth second on.

**Where it does not run.** Above a doubt of 25% the plans may be wrong. The replayed traffic follows them, so the copy has an easier task. On 18 harder runs the mean error
was 6.3 with that bound, 6.1 with a bound of 40%, and 8.2 with none, which also cost half as much CPU again. The replay has no shared lag, so it needs
successive first gaps to be uncorrelated. That bound fell from 0.12 to 0.04: the Java process of `incident` is near 0.1, paid for a replay all through
its slow phase, and gained nothing. Out of a haze it needs two calls within a typical gap. That spares the dozens of `marrowgate` processes that ran it for no gain.

## Better maps, tried again

We recorded 18 more facts about each link of 37 runs, such as its method's own doubt, its strongest rival and the chance that its request's path was lost. The replay was off.

| map | judged on | mean error | worst |
| --- | --- | --- | --- |
| the present one | | 5.3 | 11.3 |
| logistic, with the nine best terms | the runs that it was fitted to | 4.8 | 9.6 |
| boosted trees on five facts | other runs | 4.7 | 12.5 |
| boosted trees on 22 facts | other runs | 3.4 | 12.1 |

None was kept. The worst case hardly moved, and the best trees took the two `incident` processes from an error of 1 to errors of 4 and 7.
On the first 29 of those runs, a discount by each method's own doubt was worse than one by the process's: 6.4 against 5.0.

## The discount, fitted again

Later changes to learning (`90f00e8`, `9597bfa`, `468eb74`) found the right plans far more often. The steep discount in a haze had been fitted to wrong plans, and
such runs were now 10 to 21 points too modest. We fitted new forms to 36 runs. The best four lay within 0.2 points of each other. The simplest was kept: belief is
divided by `1 + (doubt / 0.65)⁴`. It was then judged on 30 new runs, with gaps of 1.4 to 14 ms.

| discount in a haze | mean error | worst | over the aim |
| --- | --- | --- | --- |
| a power and a straight line, as it was | 6.4 | 21.3 | 16 |
| the new one | 4.8 | 15.4 | 9 |

The price is that a run which keeps a wrong plan is up to 6 points surer than it was.

## Where it stands

This compares `11abb25` with `413744a`, by `reconstruct`. The last section mends the first row. Seeds 531 to 533 were not used in any fit. Errors over the aim are in bold.

| median gap, requests at once | links right before | error before | links right now | error now |
| --- | --- | --- | --- | --- |
| 2.5 ms, 500 | 95%, 95%, 96% | **3.2**, **3.0**, **2.4** | 89.5% each | 1.0, 0.6, 1.1 |
| 4 ms, 500 | 31%, 21%, 18% | **7.0**, **7.7**, **6.4** | 68%, 69%, 67% | 3.1, 3.7, 2.5 |
| 6 ms, 500 | 34%, 23%, 23% | 4.3, 4.7, 3.0 | 53%, 10%, 48% | 3.0, **6.2**, 3.5 |
| 12 ms, 500 | 11%, 4%, 13% | 4.2, **16.7**, 1.7 | 7%, 26%, 26% | 3.7, **6.1**, 2.1 |
| 10 ms, 100 | 73%, 76%, 74% | **9.1**, **10.5**, **9.1** | 86%, 77%, 93% | **6.3**, 3.4, 1.1 |

Misses fell from 10 of 15 to 3, and the mean error from 6.2 to 3.2. With `--live` there are 2, and the worst is 5.1. These seeds were kind: 521 to 523 also had 3 misses, but one was 14.9.
The 15 runs took 158 s of CPU against 100 s.

The inputs below have one seed each, and most were seen while fitting.

| links right (error) | before | now |
| --- | --- | --- |
| the second generator, 0.7 ms | 91% (**6.8**) | 95% (1.4) |
| 1 ms | 24% (**16.6**) | 87% (1.4) |
| 2 ms | 8% (**5.7**) | 37% (**11.9**) |
| 3 ms | 6% (**5.0**) | 7% (4.3) |
| 0.15 ms, on a millisecond clock | 87% (**5.1**) | 90% (1.1) |
| 0.4 ms, on a millisecond clock | 63% (3.9) | 82% (1.3) |
| the Node capture in milliseconds | 98% (0.5) | 98% (0.4) |
| the Java capture in milliseconds | 87% (1.0) | 85% (**2.6**) |
| the Go capture in milliseconds | 72% (1.1) | 76% (4.9) |
| loops of up to 12 calls | 76% (**20.5**) | 74% (**6.8**) |

**The flag.** `reconstruct` warned of every one of these runs that got under 89%. It did not warn of the three at 89.5%. We also compared moving averages of confidence and of accuracy over
4,000 links, which is close to what a cluster reports. Accuracy was never under 85% while confidence was over 90%, except for the loops. Those went unflagged for their first
three seconds or so, at 67% to 75%, until the replay had results.

**The limit.** At one level of doubt, a run with the right plans is too modest and a run with wrong ones too sure. The second generator at 2 ms is 12 points too low. A wrong plan at 6 ms was 15 too high,
and one at 20 ms about 20. Maps, decoys, a second run and the replay all failed to tell the two apart. A host whose effort is cut, or a process behind a queue, gets no replay.

## A haze that comes too soon

The 2.5 ms process got 97% to 98% until `468eb74`, which lets a process with many calls in each gap enter a haze when 3% of its requests are lost, not 10%. Only the last variant has a commit.

| entering a haze | 2.5 ms, seeds 531 to 533 | the second generator at 1 ms, `--live`, mean of five |
| --- | --- | --- |
| at 3% | 89.5% each | 93.3% |
| at 6% | 98.1%, 89.7%, 98.0% | |
| at 10% | 98.1%, 98.1%, 98.0% | 92.3% |
| at 3%, unless the model is strict | 89.5%, 89.8%, 89.3% | |
| at 3%, once the process has served 5,000 requests | 95.6%, 98.1%, 98.0% | 92.8% |
| and only with over 15% of doubt (kept) | 98.1%, 98.1%, 98.0% | 0 to 1.2 below the first row, on three inputs |

A haze ignores weak hints such as connection reuse, so a process that would have learned them keeps its doubt, and never leaves. The door at 3% opened just as the cold start
ended, when doubt was 19% and falling; five rounds later it was 5%. Waiting for 5,000 requests alone failed the test of false hints. That test's baseline had been
losing 3 points to the same door, which hid the loss. With the bound on doubt it passes, and new seeds 541 to 543 go from 90%, 89% and 94% to 98% each.
