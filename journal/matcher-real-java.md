# Why the real Java capture stays under 99%

**Problem.** The aim is 99% of the capture's 246,699 links, which allows 2,467 wrong. `reconstruct` got 98.5% at `11abb25`, and gets 98.7% now.
It is the only Java capture that we have, so everything here was tuned on the file that judges it.

Figures are links right, with no sizes or threads. A change that should not matter moves them by up to 0.1 points.

## Where the wrong links are

The collector pauses the process 17 times, for about 30 ms. A request "meets a pause" here if any of its gaps is over 3 ms.

| `reconstruct` at `7bb7030` | calls | wrong |
| --- | --- | --- |
| parallel calls that are not the last to return, in calm | 34,906 | 1,486 |
| the same, in requests that meet a pause | 2,478 | 664 |
| other calls, in requests that meet a pause | 17,642 | 855 |
| other calls, in calm | 191,673 | 257 |

Two thirds are of the first kind. Three threads send a fan-out's calls, in any order, and nothing later depends on who got the two that return first.

Plotting each input against its answer showed what follows a pause. Returns that waited are answered first, partly in reverse, and new returns are then
answered at once. Arrivals keep a queue of their own for another 10 to 30 ms, in shuffled waves. So a request can wait 5 ms while its neighbours wait 0.1,
and the shared lag says that it was prompt. Such gaps are too rare to stretch a step's reach, so searches never came to the true call. Some of these
requests got no call at all, and 518 calls got no parent.

## Approaches

These rows feed the linker directly, at `496134e`, after learning from the first 10 s. Work is the matcher's own count for each span. They were
settings and small patches, and have no commits.

| approach | links | work |
| --- | --- | --- |
| as it was | 98.57% | 186 |
| **A better model.** Arrivals take their lag from arrivals alone | 98.44% | |
| returns take it from returns of their own class alone | 98.39% | |
| four times the memory | 98.67% | |
| fitted to the truth, and frozen | 98.76% | |
| **Better bidding.** Three times the sweeps; firmer or softer bids | 98.59% to 98.63% | |
| 500 ms more for rivals; never preferring no parent | 98.63%, 98.66% | |
| **More search.** Beams three times as wide | 98.73% | |
| a cutoff 20 times lower | 98.71% | |
| that cutoff, four times the beams, three times the reach, and every shortcut off | 98.98% | 591 |
| the same, with the model fitted to the truth | 99.02% | 565 |
| the same blind, with 12 times the beams and a cutoff 200 times lower | 99.03% | 1,072 |

So what can be mended is the search. With a wide one, the truth's model adds only 0.04. But 98.98% took two and a half times the matcher's CPU, and 99.03% over four times.

## What we kept

To see which part of the search pays, we ran 100 random mixtures of 32 settings on this capture, the Go capture, `busy` and `marrowgate`, and fitted each
setting's gain and cost. The reach of the wide searches gave the most for the least: only badly explained requests get them.

`7bb7030` lets those searches look 50 usual gaps ahead instead of 4. One sweep fewer and a higher cutoff pay for it.

| | before | after | CPU, both on one core |
| --- | --- | --- | --- |
| real Java capture, `reconstruct` and `--live` | 98.60%, 98.50% | 98.68%, 98.62% | +2% |
| real Go capture, `--live` | 97.83% | 97.82% | -5% |
| `busy`, seed 501, 15 s, `--live` | 98.83% | 98.89% | +1% |
| `marrowgate`, seed 501, 3 cells, `--live` | 98.75% | 98.77% | 0% |

CPU was measured before the last two conditions below were added. In `tests/link/pauses.rs`, whose arrivals wait while returns do not, the calls of
those requests went from 56% right to over 90%.

It is only for a process whose plans are known, with gaps under 0.5 ms, outside a haze. A first version for all processes took one of ten cold starts with
gaps of 1.5 ms from 99% to 16%. In a haze it cost the Java process of `incident` 17% more CPU for nothing.

A further search with a lower cutoff gave 98.78% and 98.74%, for 3% to 10% more CPU on the inputs above. We left it out: a fleet's cost is mostly that of ordinary processes.

## Where the limit lies

We gave a gradient-boosted classifier each parallel call that is not the last to return, and every true link of the other kinds. It scored each pair of call
and request, trained on the truth of three seconds in four and tested on the fourth. Belief propagation then shared out the calls.

| wrong, of 37,384 | |
| --- | --- |
| the matcher | 2,150 |
| with the wide search, at 98.98% | 1,984 |
| the classifier, told each request's last call to return | 1,955 |
| and the times and gaps of the messages around it | 1,951 |
| told that last call and the other parallel one | 1,744 |

So these calls alone use 70% to 80% of the errors that the aim allows, even with every other link given. That leaves 510 to 720 for the other 209,315 calls,
pauses included, where the wide search makes about 530. An earlier sampler, in [matcher.md](matcher.md), put the bound at 99.1% to 99.3%.

99% is therefore possible, and about all that this capture holds. We reached it only with four times the matcher's CPU, and do not ship that.
