# What a request with no choice costs

**Problem.** With probes, nine spans in ten are in processes that make no calls, or whose calls name their requests. Copying a span into a fragment takes about 0.3 µs,
and linking took 8 to 20. The aim was 3 µs on `production --probes` in an incident, half the cost on `marrowgate`, and a crate of 27,000 lines. **All three were missed.**

Figures are thread CPU time in the `replay` example, in the optimised `dev` profile, on three cores of an AMD EPYC virtual machine at a load average of 40 to 130.
Equal runs differed by 7%, and times are about 1.4 times those of a quiet machine. So small changes were judged by a profile's parts, against a part that they left alone. Each is one run.
"The storm" is `sim production --scale 0.02 --seconds 30 --incident 10..25 --probes`, from cold, with seed 902. `marrowgate` is the same size, with seed 7001. Both were tuned on.

## Each change

| Change | The storm | `marrowgate` | Links |
| --- | --- | --- | --- |
| `workers` follows a peer only for unnamed calls; no look for a queue without a surplus | −6% | −7% | The same |
| Plain requests within a round skip the flow's graph | −3%. They are 28% of the flow's spans, as many as already skipped it | None | The same |
| The window's states lie apart from its spans; the passes work on a warm buffer; an idle flow rests | −1.5% | Not timed apart | −0.01 |
| The flow passes over unchanged open spans and old anchors | −1.5% | −3%, with the row above | −0.01 |
| A young graph is not made afresh if three calls in four are named | 2.4% fewer nodes | None | The same |
| The passes skip look-ups that can find nothing | Not timed | −3% in a hurry | Identical fragments |
| The cheap matcher is challenged under 92%, and the flow needs a lead of 1.5% against it. The flow takes a busy process for its waits only once it has left a call alone | None | −6 to −14%, in three runs | The same |

Six real recordings kept their links to 0.01 points through the first five rows, and one gained 0.2.
With the contest's new budget, the storm on seed 7001, which was not tuned on, fell from 11.8 and 11.5 µs to 7.9 and 7.4. `marrowgate` fell from 9.0 to 7.7.

**The shortcut gave a wrong answer at first.** Once a process with probes began with the flow, drawn seed 9941 had 49 of 171 sure requests without their late call.
The graph had agreed with their shape, as it gives such calls to nobody. But only its own ratings fall when calls find no parent. So beside such calls, only fully observed requests now skip it.

## Why the storm stays far above 3 µs

| ns for each of all spans, with fewer challenges and audits | | The floor |
| --- | --- | --- |
| The flow's graph | 3,160 | It has 620,000 nodes for 1.9 million spans, at 10 µs each |
| The search | 1,630 | Processes without probes, whose requests come in bursts |
| Audits | 1,120 | |
| The passes | 1,000 | 0 for a plain request, if they did not have to count it |
| The window and the host | 480 | 300 |
| Plain requests | 140 | |

That is 7.7 µs on this machine, from 10.8. The profile is flat: no function of the flow or the passes has over 3% of it.

- **A node's cost is not its search.** At a tenth of the effort the flow cost 3% less than at half.
- **Nor is it a cold cache.** Linking each host's whole run at once, so that its state stays warm, saved 5%.
- **In a crowd one unnamed call touches every request.** Four crowded processes, with 15 to 50% of their calls unobserved, are 30% of the flow's time. No request of theirs is plain.

## What failed

| Attempt | Result |
| --- | --- |
| Keeping open plain requests from the graph for a round (`d08204a1`) | 3% fewer nodes, for 45 lines |
| Letting the search rest in idle rounds too | A process that moved in a haze lost 4 points, and a real recording 0.3. The likely cause is that its allowance is saved up in those rounds |
| No scan for a call with a value, and a quarter as many lessons from such calls | About 3% less, and a slow crowd fell from 64 to 61% of its links |
| That lead of 1.5% against the full search too | 28% off `marrowgate` in one run and 9% in another. But a slow crowd fell from 64 to 61%, and three tests of crowds lost sure requests |
| Folding runs of named calls into one node | Only counted: at most 16% of the nodes, and the cheap ones |
| Linking a crowd by its values alone | Not built. A key that turns hot would be surely wrong until the graph next returned |

## The cheap matcher stays

It is 3,500 lines, and the only large part that could go. `4c96759b` switches it off.

| `marrowgate` | ns a span: with; without | Links right | Traces sure and exact |
| --- | --- | --- | --- |
| From cold | 9,000; 10,300 | 99.07; 99.06 | 34; 2% |
| From second 15 | 6,900; 8,600 | 99.19; 99.14 | 42; 3% |
| The same at half the effort | 1,700; 6,200 | 99.22; 99.10 | 47; 10% |

The last row showed the larger waste. A host in a hurry asks for no second opinions, and got more links right at a third of the cost.
At full effort the flow won ten processes: by a lead of about 1% that came from its bolder ratings, or by background work within waits that they did not have.
It then cost 25 to 100 µs a span where the cheap matcher costs 4. That led to the last change above. With the lead asked of both searches, `auth` lost 0.4 points and `ranking` gained 0.3.

**Left.** The Go `planner` is a quarter of `marrowgate`'s cost. The cheap matcher would take a third as long, and lose 0.1 points of its links.
