# Requests of other shapes

**Problem.** The matcher grew up on our simulator and four captures, whose plans are short and whose gaps are correlated. On other
shapes it was often wrong and sure: a chain of 30 calls got 76% of links at 10 requests at once, and claimed 100%.

`scripts/measure_shapes.py` shares nothing with the simulator. It makes one process for each shape, with independent gaps of about
120 µs and calls of about 60 ms. A figure marked † is from a commit's body, and was measured on an earlier generator that was not kept.

## Before and after

Percent of links right from a cold start: `scripts/measure_shapes.py target/release/reqpath --live --seeds 4 5`. Each cell has `11abb25`
on seed 4, then `d240384` on seeds 4 and 5. `*` means that `reconstruct` warned of the instance.

| shape | 10 at once | 100 | 500 |
| --- | --- | --- | --- |
| chain of 3 | 100 → 100, 100 | 100 → 100, 100 | 99.9 → 99.9, 99.9 |
| chain of 30 | 76 → 100, 100 | 72 → 99.9, 99.3 | 60 → 99.5, 99.3 |
| loop of up to 12 | 98.5 → 99.9, 99.8 | 99.2 → 99.7, 99.6 | 74 → 75*, 75* |
| loop of up to 40 | 92 → 99.5, 99.0 | 39* → 48*, 47* | 15* → 16*, 13* |
| fan-out to 50 callees | 47 → 99.9, 99.9 | 41 → 97.6, 98.5 | 31 → 16*, 3* |
| 20 like calls in parallel | 97.2 → 98.0, 98.3 | 42* → 85*, 85* | 36* → 3*, 14* |
| three branches | 95.7 → 99.1, 99.5 | 83 → 97.4, 97.5 | 70* → 91, 87* |
| ten calls, three at a time | 95.8 → 98.8, 98.5 | 75* → 84*, 84* | 37* → 30*, 34* |
| hedge | 93.5 → 99.3, 99.3 | 92.6 → 98.9, 98.6 | 89.5 → 94.7, 94.8 |
| hedge, loser cancelled | 91.4 → 99.5, 99.3 | 91.2 → 99.2, 99.2 | 91.4 → 97.5, 98.0 |
| retries | 100 → 100, 100 | 100 → 100, 100 | 99.7 → 99.8, 99.6 |
| fire and forget | 99.9 → 99.9, 100 | 96.4 → 96.4, 96.4 | 90* → 90*, 90* |
| fixed delay of 5 ms | 99.8 → 99.9, 99.5 | 91.8 → 99.7, 99.9 | 1* → 99.9, 99.9 |
| fixed delay of 50 ms | 95* → 99.8, 97.2 | 1* → 98.2, 97.4 | 0* → 99.9, 99.9 |
| gaps of about 1 ms | 99.9 → 99.9, 100 | 98.6 → 98.6, 99.0 | 89* → 94.2, 94.3 |
| gaps from 0 to 2 ms | 100 → 100, 99.9 | 98.8 → 99.0, 98.9 | 94* → 94.9, 94.6 |

Every run under 90% now has a warning. Nine had none before. Three cells got worse; see the last section.

## Runs of calls

Each call that plainly follows another was a gain to any path that took it. So a long run paid for any way in and out, and pushed the true
path from the beam. From a path's fifth call on, a call now costs at least its best known move, and a lattice holds 128 calls, not 24
(`c6ca879`). A fan-out of 50 went from 40% to 99%†, and a chain of 30 from 64% to 98%†.

## Branches, windows and hedges

- A plan learned each interleaving of branches apart, and left out calls in those that it had not seen. A step that a branch takes in one is
  now tried in all (`2c0f6fd`). Three branches at 300 at once went from 83% to 95%†.
- In a sliding window, a call that replaces a like one was read as the end of a hedge's race, and the path forgot the other open calls.
  With more than two open it no longer is (`e1a23c8`): 93% to 98% at 10 at once. A window of two is still read as a race.
- A hedge's timer shows as a peak in the delays from open calls to strays. A bin counts one stray for each call, so at 700 hedges a second
  the counts were no longer in proportion to the bins' widths, and the peak never stood out. The expected count now allows for that
  (`7e308cc`): cancelled hedges at 500 at once went from 92% to 99.6% when the file is learned first.

## The fixed delay

A process that always takes 5 ms to react holds as much signal as a prompt one. But a cold search tries only the next few calls, and it got
12%†. The delay is now measured without any matching, as a peak in the lags from inputs to outputs, and taken out of the gaps (`2c0f6fd`).
It is saved with the model (`ab8b6f6`). The hard part is to refuse false peaks.

| case | loss | rule |
| --- | --- | --- |
| pauses, near capacity | 0.3% and 43%, not 97% and 99%† | a peak must show in each quarter of the sample (`616ce18`) |
| pauses of a starved process | no link right for most of a second† | look again only when 45% of links are in doubt (`5aab35d`) |
| the mode of gaps around 1 ms came and went as a delay of 0.3 ms | 91%, not 95% | a wide peak needs four calls to start within its delay (`468eb74`) |
| that bar, applied to all peaks, hid 50 ms at 10 at once | 31% on one seed | a sharp peak needs two (`413744a`) |
| 50 ms at 3 at once was left to the search | 33% and 0% on two seeds of four | one of over 10 ms needs a quarter of a call (`d240384`) |

Two tries were dropped. Comparing a peak with its higher side, not the mean of both, gained nothing on gaps from 0 to 2 ms, and found a false
delay in `media`. The lowest bar for every sharp peak cost a real saturated process 3.5 points.

## Many calls within each gap

The prototype's plain workload has four plans that share five callees, at 500 requests at once. With gaps of 1 ms, eight calls start within
each. The prototype gets 90.1% after 25 passes over the file. From a cold start `496134e` got 50%, 50% and 77% on three seeds.

The learned plans showed why. Any step finds a call, and a call that nobody claims is cheap. So plans filled with steps that only took up
other plans' leftovers, such as a call followed by itself, and those kept the true steps out. But a true step shows in the traffic as a
whole, and such a step does not. The table has means of five seeds from a cold start. The losing options were never committed.

| option | mean | worst |
| --- | --- | --- |
| a strict first model ([matcher-deploys.md](matcher-deploys.md)) | 76% | 61% |
| and a tighter cap on the share of background work | 60% | 13% |
| and more calls tried for a new step, waits doubted, fan-outs completed | 62% | 11% |
| that, with four times the work | 83% | 58% |
| that, with unclaimed calls priced by their share instead | 76% | 31% |
| that, with steps after inputs weighed by the traffic instead | 71% | 14% |
| siblings weighed too, and chance measured just before each event | 84% | 64% |
| with firmer weights, and strict from three calls in a gap, not five | 88% | 85% |
| and a haze from 3% of paths lost, not 10% | 94% | 93% |

We kept the last (`468eb74`, `belief/pairs.rs`). The tighter cap, trying more calls and doubting waits were then not needed, and were removed. Expecting a stray of a
known call to be a sibling is worth 3 points. Without that, the weights are worth 10. The earlier haze is only for such blurred processes: applied to all,
it cost a saturated one its recovery, 96.6% against a floor of 98%.

| median gap | prototype | `11abb25`, learned first / cold | now, learned first / cold |
| --- | --- | --- | --- |
| 50 µs | 99.6% | 99.97 / 99.95 | 99.96 / 99.95 |
| 150 µs | 99.5% | 99.85 / 99.85 | 99.84 / 99.82 |
| 400 µs | 98.7% | 99.2 / 99.1 | 99.2 / 99.1 |
| 1 ms | 90.1% | 56 / 37 | 95.4 / 94.8 |
| 1 ms, five seeds not tuned on | | 44 to 80 / 29 to 48 | 87 to 95.5 / 87 to 94.9 |

Of those five, one stays at 87% in both modes, with no warning, and one gets 88% from a cold start. In a like case that we looked at, a loop
had taken its first call for a sibling of the call before. Another plan does send those two together, so the traffic cannot refute it.

## Saying so

- Calls that lost their request did not count against the expected accuracy, so a process that left a tenth of them reported 99%. They now do
  (`7328f1e`). Some still pass for background work: a true 87% was reported as 91%.
- `reconstruct` warned by the last few thousand links, which are the easiest as traffic drains. A run with 7% right got no warning. It now goes
  by the whole file (`034abf4`).

## What is still missed

| miss | evidence of the limit |
| --- | --- |
| long loops of one call | Two requests can swap turns and swap back, and only the ends are anchored. A chain of 30 different calls gets 99%. For loops of up to 40 at 100 at once, several times the allowance gave 41% against 46%, and an earlier haze 48%. Their links claim 85%, which is far too sure. We have no bound on what an exact solver would get |
| wide fan-outs at 500 at once | One process sends tens of thousands of calls a second, and reaches its ceiling on work. `11abb25` had none and did better. The fan-out of 50 gets 97% at 200 at once, and about 70% at 300. Narrowing the searches at the ceiling (`6597fbf`) took 20 like calls at 200 at once from 51% to 64% |
| like calls in parallel, and windows | Only the last call to return is tied to what follows. At 100 at once the claimed share is within 4 points of the true one |
| fire and forget | The call has no anchor at its end. It is one call in three, and the loss grows with the rate |
