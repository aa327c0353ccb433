# Calls that no plan accounts for

## Timers

**Problem.** 86% to 96% of background calls were left alone, against an aim of 95%. A timer that calls the same method as requests do
is a few calls in a thousand of its class, so the class is not background work. Its calls were adopted as optional steps, or
swapped with a request's own. Every one that was left alone was marked `parent_missing`.

At first each class looked for one period among its last 32 unwanted calls, and that timer bid for the call that was due (`437d601`).
Figures are for `busy`, seed 1, with 240 ticks.

| variant | left alone | of all ticks, marked `parent_missing` |
| --- | --- | --- |
| a share for each class, as before | 91.2% | 91.2% |
| a period checked 8 ticks back; the bid is its density | 95.8% | 17.1% |
| the bid 5 and 30 times that, since a due timer nearly always calls | 97.5%, 99.2% | 19.6%, 18.3% |
| checked 32 ticks back, at 15 times (chosen then) | 97.9% | 3.8% |

With a fixed number of steps back, twice the period scored as well as the period itself, and every other tick was lost. Bids of 60 to
1,000 times the density changed nothing beyond chance on four more runs. A period took three or four ticks to find and was not saved,
so a short run scored lower: 93% to 97% over 20 s. `incident` got 94% to 97% over 30 s, on either side of the aim.

The first version took a request's steady loop for a timer, because an open request with no plan does not bid. One request of 200 calls
became 153 traces. A call that such a request could own now counts toward a rhythm only once it is 5 s old.

### Why `incident` missed

We guessed that the slow phase blurs the ticks. Mostly it is the start. A script compared `reconstruct`'s output with the truth
on seeds 301 to 306. All 1,439 background calls come from timers, and 67 were adopted: 29 on Java, 19 on Go, 14 on Python and 5 on Node.

| phase | ticks | adopted | left alone |
| --- | --- | --- | --- |
| the first 2.5 s, or five ticks | 120 | 32 | 73.3% |
| calm | 744 | 15 | 98.0% |
| slow | 479 | 13 | 97.3% |
| the 2 s after it | 96 | 7 | 92.7% |

We then tried two kinds of rule on that output, for calls of the timer's method only. The rhythm rules are told the period, and fit its phase
to the lone calls of the whole file. At a tick with no lone call, they take one from its parent.

| rule | left alone | worst seed | ticks freed | right links lost |
| --- | --- | --- | --- | --- |
| none | 95.3% | 93.8% | | |
| unlink below a confidence of 0.3 | 95.9% | 94.2% | 8 | 92 |
| below 0.5 | 96.9% | 95.8% | 23 | 383 |
| below 0.7 | 99.0% | 98.8% | 53 | 1,243 |
| rhythm: the nearest call | 98.0% | 97.1% | 38 | 32 |
| rhythm: nearness times doubt | 98.2% | 97.5% | 41 | 28 |

**The limit was ours, not the input's.** Three seeds of six missed the aim, but 97.3% of ticks were left alone after the first 2.5 s. Only 13 ticks, or 0.9%,
look like true swaps, where a request's call within 20 ms was left alone instead. A threshold meets the aim by breaking 17 or more right links for each tick.
A rhythm known from the start meets it and mends more than it breaks. A cold cluster cannot know one, but `reconstruct` and a restored model could if the period were
saved.

### Timers that bid as requests do, and are saved

`288be2b` replaced that timer. A class has up to eight, each at a fixed rate or waiting after a start or an end. A timer's bid for a call
falls as its other candidates get likelier, as a request's does. Timers are saved with the model, so `reconstruct` knows them from the first tick.

Each cell covers seeds 501 to 506, before (`11abb25`) and after (`496134e`). Other changes to the matcher lie between the two.
`marrowgate` is `--scale 0.1 --seconds 10`. A run has 240 background calls, or 700 for `marrowgate`.

| left alone | before | runs under 95% | after | runs under 95% | marked incomplete, before and after |
| --- | --- | --- | --- | --- | --- |
| `busy` | 94.2% to 98.3% | 1 | 97.9% to 100% | 0 | 5.8%, 1.2% |
| `busy`, `--live` | 93.3% to 98.3% | 1 | 96.3% to 99.6% | 0 | 6.9%, 3.3% |
| `incident` | 92.1% to 97.1% | 4 | 95.8% to 99.2% | 0 | 6.5%, 1.3% |
| `incident`, `--live` | 92.1% to 97.1% | 3 | 95.4% to 98.8% | 0 | 6.8%, 3.7% |
| `marrowgate` | 96.9% to 98.3% | 0 | 99.1% to 99.6% | 0 | 4.0%, 0.05% |
| `marrowgate`, `--live` | 95.1% to 97.6% | 0 | 96.3% to 98.0% | 0 | 3.9%, 1.7% |

At `bd68873`, with the search for rhythms rationed, the same 36 runs got 95.8% to 99.6%.

**Where the limit lies.** A cold process must see about three ticks before it has a rhythm. With `--live`, the first 2.5 s hold 18 of the 26 adopted
ticks of `busy`, and 100 of the 121 of `marrowgate`. On `incident` the margin is thin: the worst run is one tick above the aim, so other seeds may miss it.
Of the 34 ticks that `reconstruct` gave a parent there, 17 are on the Java process.

**Checkpoints.** Timers are appended after the models, under the same version number, and a checkpoint without them has none. A node that `11abb25` had filled was
killed, and started again with `496134e`. It exported the same 1,682 traces, kept its ledger and its plans, and took new spans. A file of each form is now a fixture in `crates/2-trace/link/tests`.

## The first long requests

**Problem.** Plans are learned from requests that have ended, and an unwanted call is let go after 6 s. Two overlapping ten-minute
requests of a new method therefore got none of their calls, and were sealed as complete. The only fallback needed a request to have the
process to itself.

Holding calls until such requests end would make every background trace late. Instead a call that has gone unwanted for 5 s goes to a
planless request whose last event it follows promptly. Failing that, it goes to the one that has waited longest, since requests of a
kind wait alike. That second rule needs a request that has already made a call, or a process that has learned nothing, so a tunnel adopts
nothing. The step is taught, or the method would learn that it makes no calls.

Our test for this found a second fault. An open request's early calls were decided only just after a search, and it is not searched
while it waits for a call. So a call that lasted over 20 s cost its request the calls before it: 84% of links right, and over 98% once mended.

## Calls that were never recorded

**Problem.** When an agent missed a process's client records and counted no loss, each callee's trace said `caller_missing`, but the callers' own
traces were sealed as complete.

Comparing a request with its service's habits needs a sibling on the same shard, which few have. Telling the caller's node of each orphan
comes too late, since the caller is sealed first. So each node extrapolates from the orphans that it joins itself, with no new message
(`aedac42`). Our first version counted an orphan when it was given up. For a new instance that takes 7 s, and the requests from the seventh
second on were still called complete. An orphan now counts as soon as its caller's host has reported past it.
That still left the first second of an outage wrong; [unrecorded-calls.md](unrecorded-calls.md) has what followed.
