# Linking through an incident

**Problem.** In `incident` a callee gets ten times slower, a third of the calls to it time out, and most of those are retried
after 19 to 31 ms. The Java process's own gaps also grow tenfold, to 1.4 ms, at 8,600 calls a second and in no order. It got
42% of links in the slow phase and 76% over the run, against a promise of 90%. We had taken that for a lack of signal, since
almost unlimited work gave only 53%. That guess was wrong.

Unless said otherwise, figures are links right on seed 1, streaming from a cold start, with no sizes or threads, one run each.
Nearly equal settings differ by 0.2 points.

## How much signal there is

Two throwaway programs were told the true plans, and fitted their gaps to the truth.

The first gives an **upper bound**. It starts at the truth and samples the posterior by swapping runs of calls between two
requests, for 400 sweeps. The bound is the mean share of samples that each call spends with its commonest parent. A chain that
mixes poorly stays near the truth, which can only raise it. It holds only for methods that use no other evidence.

| the sampler also knows | Java, slow phase | Java, failed requests | Go, slow phase | Go, failed requests |
| --- | --- | --- | --- | --- |
| nothing more | 85.2% | 75.7% | 90.8% | 83.9% |
| the true gaps of the ten nearest inputs | 85.6% | 75.9% | | |
| and whether a call took the last one's connection | 85.6% | 76.0% | 95.0% | 90.2% |

We concluded that neither the neighbours' lag nor connections hold much for Java, since its delay comes after a task has left the queue
and freed its connection. That was wrong for the inputs that meet a pause: *when* a connection is next used tells a great deal. Two kinds of call set the limit. A timeout has a fixed length, so requests that time out together
can swap calls unseen: failed calls are bounded at 60% on Java and 79% to 85% on Go. And nothing depends on which request got a parallel
call that was not the last to return: 57% and 65% on Java. The callee's record cannot help, since nothing in it depends on the parent.

By these bounds, with every link of every other process right, the slow phase would get 94.4% and failed requests 90.9%. We called both aims of 95%
impossible. [matcher-haze.md](matcher-haze.md) has a bound that allows for the reuse's time, by which only the second is.

The second program shows what **can be reached**. It is belief propagation with a beam of 100, scored on Java's calls of seconds 13 to 16.

| | links |
| --- | --- |
| all requests at once, three searches each | 79.7% |
| streaming, one search; a request waits 8, 5 or 2 rounds for its rivals | 78.3%, 77.6%, 73.9% |
| 5 rounds, not told where the collector paused, and trying 7 times as many calls | 74.9% |
| our matcher then, over the slow phase | 42% |
| our matcher now, blind, 5 rounds | 73.3% |

On a shorter stretch, firm bids were worth 10 points to it (γ = 0.7 gave 78.2%, and our 0.25 gave 68.3%), a beam of 20 lost 7, and one of 300 gained 2.

## What was wrong

The learned plans showed it. Two requests in seven of one method "made no call", another method took 65 ms to respond, and a loop kept its gaps from
before the incident. A search lost the true path, was sure of whatever else it found, and taught that.

| change, each on top of the last | Java, slow phase | Java, whole run |
| --- | --- | --- |
| at first | 41.6% | 75.9% |
| rank the beam by whether a path can land; dropped paths keep their share of belief | 54.4% | 81.0% |
| firm bids | 56.4% | 81.3% |
| gaps learned for each quarter of a second, not each step; weak hints ignored; one wide search; 750 ms more for rivals; doubted calls stay on offer (`59792b2`) | 67.9% | 86.5% |
| reactions to failure for each method; fan-out gaps by time too (`1ecebb6`) | 69.4% | 87.0% |
| a request that lost its path still bids for its last call (`a433964`) | 70.3% | 87.5% |
| one sweep a round; ranking by learned reactions (`6f77d75`) | 70.4% | 87.6% |

Go's slow phase went from 82.1% to 91.5%. Bidding for the last call matters most for blame: of 3,386 Java requests that failed through a
call, 202 had been left with none, and then 7 or fewer were. The longer wait is worth 1.8 points of Java's slow phase, and a longer one adds nothing.

These habits are a mode, the *haze*, because they harm other processes. Always keeping the belief of dropped paths cost `marrowgate` 0.14 points. A haze that
began whenever open requests overflowed their beams cost the Node process 1.3, so it now also needs doubt among closed requests.

On new seeds, 201 and 202, by `reconstruct`:

| | aim | before | after |
| --- | --- | --- | --- |
| Java, whole run | 90% | 75.3%, 75.3% | **88.5%, 88.2%** |
| Go, whole run | 90% | 89.9%, 91.2% | 94.1%, 95.1% |
| Node, whole run | 90% | 98.8%, 99.0% | 98.6%, 98.9% |
| slow phase, all processes | 95% | 76.3%, 77.0% | **88.9%, 88.7%** |
| failed requests | 95% | 69.7%, 70.2% | **83.4%, 83.7%** |
| first failure's service | 97% | 91.5%, 92.3% | 98.1%, 97.7% |

"After" includes the other changes made to the matcher meanwhile. The Java process takes about 0.75 s of CPU for each second of the slow phase on a loaded
machine, as it did before.

## Tried without enough gain

| approach | result on Java |
| --- | --- |
| Only more work: no allowance, and beams of 150 | slow phase 57%, for five times the CPU |
| Only firmer bids | slow phase 42% |
| A search back from the response, up to four calls deep, to meet the beam (`6d07482`) | whole run +0.25 and Go +0.15, for 130 lines and more CPU |
| Sampling swaps from our answer, with the true plans and gaps | slow phase 70.4% to 70.2%. Swaps cannot mend a request that lacks a call |
| Connection reuse during a haze | slow phase -1.6. The next call after any return takes its connection, so wrong short gaps confirm the hint |
| Not learning plans during a haze | slow phase -1.5 or more: fan-outs come in new orders |
| Learning back-offs sooner, or mostly from sure links | within 0.1 |
| Following open requests however doubtful; not following them at all | slow phase +0.5 at more cost; -1.5 |
| Today's matcher with no allowance, a beam of 200 and a cutoff 20 times lower | whole run 88.5%, at up to 6 cores' worth of CPU |

## Stalls, and a second look

That left Java 1.5 to 2 points short. Accuracy by the half second showed where: 77% in the best ones and 57% in the worst, which we put down
to the collector's pauses, and 63% to 76% just after the incident. We had guessed that the last was a poisoned model. Much of it was the
allowance: a thousand long requests close together, the beam fell to a quarter of its width, and then the next rounds had nothing to do.

A pause can be found with no link known. A process sends one message for each that it receives, so a surplus of inputs is a queue
(`model/stalls.rs`). Knowing that was worth little in itself. It paid by exposing two faults. Retries that met a pause had blurred the learned
back-off. And a search passed over last calls by the gaps at the response's time, when the call had returned during the pause before it.

Figures here are Java's links on seed 1, over the first 24 s, which give about 2.5 points less than the whole run.

| change, each on top of the last | 0 to 24 s | 10 to 12 s | 12 to 20 s | 20 to 22 s |
| --- | --- | --- | --- | --- |
| at first | 84.8% | 67.5% | 71.3% | 81.1% |
| gaps of their own for inputs that meet a queue | 85.2% | 67.6% | 72.0% | 82.4% |
| back-offs and last calls by the queue; higher bids; 250 ms more for rivals; a wider beam; all searched again when a haze begins (`4843121`) | 87.0% | 73.2% | 75.3% | 84.0% |
| a narrower first search, and a second with the round's spare work, shortest request first; no calls that outlive the request (`f29c17a`) | 87.6% | 74.2% | 76.0% | 87.9% |

Using the spell's gaps where a forecast has no neighbour (`3cb6ac1`) added 0.1. The real captures, `busy` and `marrowgate` give the same figures as before, to two decimals.

We tuned on seeds 1 and 3. Java's whole run on new seeds:

| seed | 301 | 302 | 303 | 304 | 305 | 306 |
| --- | --- | --- | --- | --- | --- | --- |
| `reconstruct` | 91.0% | **89.9%** | **89.2%** | 90.6% | 90.5% | 91.5% |
| `--live` | 91.0% | **89.9%** | **89.3%** | 90.5% | 90.5% | **89.8%** |

Fed straight to the linker, seeds 311 to 316 went from 88.3–89.8% to 90.8–91.8%, and 302 and 303 from 87.4% and 86.6% to 89.8% and 89.5%.
Seed 306 gets 91.5% that way, and the next section says why `--live` got less. On seeds 301 to 306 the slow phase of all processes gets 89.7% to 91.0%, and failed requests 84.8% to 86.0%.

The price is CPU. In the slow phase the Java process takes about 0.87 s each second where it took 0.72 s, and up to 1.4 s when the machine is overloaded. A node that falls behind
leaves out the second search. With a fifth less allowance the run loses about 0.3.

| tried without enough gain | result over 12 to 20 s |
| --- | --- |
| Learning each method's timeouts from the lengths of its calls | none: it helps only the long calls of one method, which were 96% right already |
| Trusting the neighbours' lag less | Java +0.5, Go -1.3, and Go's next two seconds -6 |
| Not learning the lag in a haze, so as to return with the calm one | -1.0, for +0.5 in the next two seconds |
| Teaching plans less in a haze, or not from lost requests | within 0.3. The plans learned were close to the true ones |
| A share of unbid calls measured for each class | -0.3 to 0 |
| Following every open request, with beams three times as wide | -0.3, for twice the CPU |
| Spells of 100 ms; sharper gaps or back-offs; learning mostly from sure links | -0.3 to +0.1 |
| A back-off fixed at its true range | -1.5 to -1.9 |
| More sweeps; firmer or softer bids | -0.5 to 0 |

## Waves, and a lag that tells nothing

Accuracy by the second explained seed 306. With `--live` its slowdown surprised too few requests at once to count as a shift, so the process's
typical gap stayed near 160 µs for over two seconds of the haze. The spells knew the new gaps, but most of a step's weight is the lag's, which
did not. Seconds 10 and 11 got 57% and 66%, against 83% and 79%.

Trusting the lag less had been tried, and had cost Go. So each spell now measures it: the mean of (lag - spell) / (lag + spell) over the densities
of believed gaps. That was -0.05 to 0.02 for Java's slow phase and 0.04 or more for Go, and under 0.02 the lag is doubted. At first this lost more after the
incident than it gained during it, because steps learned their share of lag from the lowered weights. They now keep the share that they have.

The true gaps round one pause showed waves. Inputs from -3 to 58 ms were answered from 61 to 95 ms, in no order, and those from 59 to 93 ms by about 113 ms.
We had spread each over two and a half queues. Counting messages finds the waves as it finds the queue.

Figures are Java's whole run, from its host's records alone, which gave the same as the whole file within 0.02. We tuned on 303 and 306, and checked the last settings on 302.

| `--live` | 303 | 306 |
| --- | --- | --- |
| before | 89.33% | 89.83% |
| now: waves, the doubted lag, the spells' gaps adopted as a haze begins, and a first beam of 40 for 60 | 89.86% | 91.65% |
| without waves | 89.50% | |
| without doubting the lag | 89.48% | |
| without adopting the gaps | 89.85% | 91.48% |

| new seed | 401 | 402 | 403 | 404 | 405 | 406 |
| --- | --- | --- | --- | --- | --- | --- |
| `reconstruct`, before | 90.83% | 90.73% | 91.07% | 90.84% | 90.68% | 90.76% |
| `reconstruct`, now | 91.23% | 91.11% | 91.51% | 91.31% | 91.06% | 91.24% |
| `--live`, before | 90.88% | 90.71% | 91.10% | 90.81% | 90.73% | 90.77% |
| `--live`, now | 91.14% | 91.11% | 91.42% | 91.24% | 91.09% | 91.17% |

Those twelve runs took 203 s of CPU where they had taken 221 s, on a loaded machine where single runs vary by a quarter. On seed 303 Go, Node and Python
stay within 0.01, and `busy` on seed 301 gives the same bytes.

| tried without enough gain | on 303, in points |
| --- | --- |
| Damping of 0 or a half; firmer or softer bids; higher bids; a sweep after the review | -0.15 to 0 |
| Ranking claims by the request's belief alone, or the call's; never preferring no parent | 0. Only 0.2% of calls are left unlinked |
| Waiting 250 ms longer; reviewing later, more requests or more widely | -0.1 to 0 |
| Halving or doubling the unbid share; other floors for prices; other weights for dropped paths | -0.35 to 0 |
| Reserves that cool more slowly | +0.1 alone, and 0 with the rest |
| Beginning the haze a round sooner | +0.1 alone, and 0 to +0.03 with the rest |
| Twice the allowance | +0.3 |
| Loosening the old gaps as a haze begins, and teaching early as after a shift | +0.1, and +1.5 on 306; but -0.3 if the haze begins a round sooner |
| Adopting the spells' gaps in every round | -0.3: when the incident ends, its last inputs are weighed by calm gaps |
| Not teaching a doubted lag; spells with shorter or longer memory, or taught mostly by sure links | -0.2 to 0 |
| Other lengths of wave or queue, or a lower threshold for a stall | -0.1 to +0.1 |

## Where that left us

At `11abb25` the promise held on most seeds and not on all: over seeds 301 to 306 and 401 to 406 Java averaged 91.1% by `reconstruct`, and 303 missed, by 0.14.
Its slow phase got 75% to 78%, close to the 77.6% of the program that was told the plans and the pauses, so we expected no margin from more work on the search.
But that program had a beam too. [matcher-haze.md](matcher-haze.md) goes on from here, and has the present limit.

What remained was mostly the two kinds of call that set the bound, and loops of five or more calls, at 15% to 40%: each step has several
candidates, one response cannot single out a path, and the rivals that could are still open.
