# Rating links by measured signs

**Problem.** A belief weighs only the rivals that the search saw. [Caps on it](matcher-honesty.md) left links rated 0.9 or more 47% right
in the worst 5 s of `production`, flagged hundreds of good instances, and put requests' confidence up to 90 points off on hopeless
input. Each cap was a rule with its own constants, found on one case.

**Method.** We wrote out about 120 facts for each link and request of 100 inputs: simulated fleets, the shapes of `scripts/shapes.py`,
real captures and 30 recordings of the shop. Inputs were split into six families, and each family was judged by a fit to the other five.
The sample favours hard windows, so the log loss is higher than a whole run's. A *bad window* is an instance's 5 s whose sure links
are under 80% right, of about 4,200. The study's scripts were throwaway, and have no commit.

| from belief to confidence | log loss | bad windows |
| --- | --- | --- |
| none | 0.183 | 95 |
| boosted trees on all facts | 0.131 | 19 |
| a network with 12 hidden units | 0.143 | 37 |
| the same with 8 units and the best 30 facts | 0.131 | 37 |
| odds that add up, with weights that are never negative (kept) | 0.127 | 16 |

The last two rows of that table differ in one recording: the last leaves out one whose health checks have no truth, and which had at
least six of each other row's bad windows. So the kept form is about as good as the trees, and no better. It was chosen because no sign
can make a link surer on input that the fit never saw, and because its columns can be read. The fit found these ways of being wrong by itself:

- a rival that the search saw;
- a short request of a young method;
- an odd path, with a surprise or a dead end;
- a shifted run: a long and weak path, with no evidence, behind a backlog, in a class whose calls are contested or unwanted.

Beliefs alone steer the matcher now, so the weights can be fitted again without changing a link. Two things read a rating: whether a call
with no parent is called background work, and the fresh start below.

## The rival that bidding cannot see

After the first fit, the worst windows were loops with beliefs of 0.99 and no sign at all. Their requests had arrived together, and had
traded the calls between two moments at which both reacted. Bids price such a run call by call, so whoever holds it first counts the same
evidence once for each call. `rating/swaps.rs` finds those crossings among the requests that leave in a round, and weighs the trade itself.

| odds of a trade, for links believed at over 0.95 on four such hosts | links | right |
| --- | --- | --- |
| under 0.004 | 102,172 | 99.0% |
| 0.03 to 0.3 | 2,433 | 94.0% |
| over 0.3 | 7,396 | 74.3% |

It counts only two crossings with the same request. With any two, every link of a crowded process would look traded.

## One bet that is a whole window

What remained was single requests: a folded run of 900 calls, rated 0.92 and wrong. That is calibrated and still breaks the promise. Of
requests with over 50 links, 20% of those rated 0.9 to 0.97 had a fifth of their links wrong, and 0.6% of those over 0.98.

| tried | result |
| --- | --- |
| weighing the wrong links of bad windows more in the fit | no bad window on the fitted seeds, but ordinary recordings were rated 2 to 3 points low |
| holding a link at 0.89 unless its risk is small against its stake (kept) | the same windows mended, and mean calibration error up by about 0.2 |

The stake grows with the request's links, and with its process's expected error beyond 3%. A process that does well keeps its sure links.

## Requests

A request's confidence has its own weights, over the same signs and its least sure link. The sign that helped most needs no model: a
method whose mean count of some call is one makes it once, since wrong links move calls but leave the mean alone.

| tried, on the fitted inputs | inputs over 5 points, of about 105 | |
| --- | --- | --- |
| the belief in the request's path, as it was but for the caps | 16, up to 91 points | judged by request; the rest by trace |
| six ways | 20, up to 12 | |
| weights of either sign, eight ways | 10 | 25 when held out, as against 24; weights of over 100. Dropped |
| hazards that multiply in place of odds that add | 16 | no gain |
| the sum of the links' risks; the number of searches; the requests in hand | 14 to 21 | no gain. Removed |
| weighing inputs that miss up to 40 times more | 11 | it spread doubt over easy requests |
| a ceiling at the belief in the path (kept) | 16 | tells exact from wrong better where the model is right; fire and forget is 5 points worse |
| tilting the fitted weights by the error of whole traces (kept) | 18 of 127, against 23 | `marrowgate` from 7 points too low to 5 |

The [replay with known links](matcher-confidence.md#a-replay-whose-links-are-known) was removed at first. Without it a process with gaps of 5 ms was 7
points too modest and a loop 8 too sure, so it stays, and now corrects requests too.

## The flag

An estimate that is right on average misses half of the instances just under 90%. Flagging under 93% is halfway between that promise and the
97% that must not be flagged. Of 1,392 bad windows and 4,874 good ones, by rated links alone:

| flagged under | bad ones missed | good ones flagged | of those, after the first 5 s |
| --- | --- | --- | --- |
| 90% | 93 | 100 | 11 |
| 93% (kept) | 62 | 148 | 30 |
| 94% | 59 | 174 | 43 |

Calls that lost their request mend most of the misses. Counting them sooner, as soon as no request wants them, flagged 200 more good windows.

One instance had a whole class of calls pass for background work: a loop with 20 ms of its own work before each call, in a process that was never
idle. `presence.rs` now also compares a class with the requests of each method. Its calls are reported as lost, and the instance is flagged.

## A start in an overload

A real Express process that began with 10 s of overload got 20% of its links from second 15 on, against 43% and 45% when the recording was cut to begin at second 15 or 12.
An earlier try replaced only the plans, and gained nothing. The gaps, the lag and each class's habits keep the damage too. So a matcher that has
never done well starts from nothing when its backlog falls to 60% of what it was formed in. It then got 49%, and 42% in place of 6% when cut at second 5.
Cold starts on that traffic vary by about 4 points.

## What is left

[The manual](../docs/reference/accuracy.md#confidence) has the figures on input that was not in the fit. The worst is a real Express process that was saturated throughout and had all evidence:
its traces were 28 points off, and it was not warned of at 89.9%. The fit had no such recording.
