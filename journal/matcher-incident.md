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
mixes poorly stays near the truth, which can only raise it. It holds as far as that model is right.

| the sampler also knows | Java, slow phase | Java, failed requests | Go, slow phase | Go, failed requests |
| --- | --- | --- | --- | --- |
| nothing more | 85.2% | 75.7% | 90.8% | 83.9% |
| the true gaps of the ten nearest inputs | 85.6% | 75.9% | | |
| and connection reuse | 85.6% | 76.0% | 95.0% | 90.2% |

So neither the neighbours' lag nor connections hold much for Java. Its delay comes after a task has left the queue and freed its
connection, and is independent for each message. Two kinds of call set the limit. A timeout has a fixed length, so requests that time out together
can swap calls unseen: failed calls are bounded at 60% on Java and 79% to 85% on Go. And nothing depends on which request got a parallel
call that was not the last to return: 57% and 65% on Java. The callee's record cannot help, since nothing in it depends on the parent.

**The two aims of 95% are above these bounds.** With every link of every other process right, the slow phase would get 94.4% and
failed requests 90.9%. Java's bound is firm, as its gaps are nearly independent. Go's is softer: we already beat its first row, and an exact
model of its scheduler might raise its last. Even with Go perfect, the two would be 95.8% and 93.5%.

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

## Where the limit lies

The promise is still broken, by 1.5 to 2 points, and the instance is reported as below 90% during the slow phase. The run needs
about 77% there. The bound does not rule that out, but the only matchers that reached it were told the plans and the
collector's pauses. Ours is within 2 points of one that knows the plans alone.

What remains is mostly loops of five or more calls, at about 30%: each step has several candidates, one response cannot single out a path, and
the rivals that could are still open. The second after the incident gets 69% on Java and 62% on Go, because the late replies and the
prompt ones arrive together and saturate the process. The sampler's bound there is above 90%, and we have not tried to reach it.
