# Ratings and thread ids, once the flow leads

All figures are single replays with the flow alone.

## Threads of connections

Real Netty got a point fewer links with probes than from packets. The search had hidden most of that: on two new recordings the flow got 84 and 48% with thread ids, and 95 and 96% without.

A third of a request's calls get back the connection that it has just freed, and so its thread. The order's table weighs that reuse already. The thread counted it again, and the links that it made
bore it out: the learned share of kept threads rose to 96%.

| tried | links right |
| --- | --- |
| Start anew if responses are written by another thread than read the request | No change. Netty's records have no reading thread |
| Take chance from each thread's own share of calls or responses | 92 and 61%. Kept |
| Learn calls and responses apart | 74 and 44%, since the responses had diluted the error. Kept |
| Believe threads only if timing alone finds them kept | 67 and 44%. Earlier links had used up the true sources, so timing was not alone |
| Learn nothing from two calls on one connection and one thread | **94.5 and 95.8%**, against 92.4 and 94.5% from packets |

`threads_that_belong_to_connections_cost_the_flow_nothing` gets 31% without this. The live comparison has not been run since.

## Fitting again

| fit | gain | outcome |
| --- | --- | --- |
| Links, on 55 inputs | Most errors under 2 points. Loops of 40 at 500 at once: 41 to 7. Loops of 12 get nine links in ten sure | Eight tests failed, among them 3,413 sure wrong links of two loops on one connection |
| Links, with 49 more from the tests' generators on other seeds | About a third of that gain on easy inputs | Five tests failed. Links' ratings choose the engine and raise the flag, so they cannot be fitted apart from those |
| Whole requests alone, on all of those | A process that never read half of its requests: from 45 points too low to within 7, on three recordings outside the fit | Kept. Starved Express went from within 6.5 to within 9 |

Inputs with few but long requests had been left out of every fit by a floor on their requests. It now counts links.

## The cap at 0.99

`lost_calls.rs` rates no request over 0.99 while a crowded process loses calls. Of 294,891 requests that it capped, 282 were wrong, which is a tenth of what it says.
By input that was from none to 0.6%, and 1 and 2.2% with hedges. So it is a limit and no estimate, and costs a request one point at most.

It is also exactly the fault tests' threshold for a request that lacks a call with `parent_not_found`. In a crowd that loses calls, that check can thus hardly fail.
The cap stayed, since the inputs with hedges show that the formula alone is too sure there. It was later [replaced by an estimate](matcher-claims.md).

## Trust and confidence

`incident` failed its check with links off by 2.1 points, and every refit broke tests that were not about ratings. So the old weights stay, as the *trust* that steers, and users get a confidence that is fitted apart.
The first such fit passed all 231 tests of `link`.

These are the flow's links on about 130 inputs. "Unseen" leaves each family of inputs out of the fit, in four folds.

| formula | mean error, fitted | unseen | median, unseen | `incident` |
| --- | --- | --- | --- | --- |
| the old weights | | 3.8 | 1.8 | 2.1 |
| eight ways, with trust as a sign (982eb10d) | 2.4 | 3.2 | 0.9 | 1.99 |
| a network of 16 units that shifts the trust (a6181587) | 1.2 | 3.0 | 0.8 | 0.54, with the search's too |

So the network gains much on shapes that it has seen, and hardly more than the ways on others. Left out of the fit, loops of 40 are still 40 points too high. Eight or 32 units did the same.
I had blamed the flow for `incident`, but after its refit the largest part was the search's Java process: 89% right and rated 86%.

| what failed | why, and the mend |
| --- | --- |
| The network on top of the mock's correction: 13 points too high on hard loops | It was fitted where the search wins. Never raising what the mock had lowered gave 7 too high there, and 3.5 too low elsewhere. It now yields wherever a mock has measured |
| A stake from the lower of the new confidences: 3.6% of traded loops' links sure, where a test asks 5% | The doubt counted twice. The stake takes the higher of the two accuracies |

Two cores' traces were too low for two reasons. No sign told a request that was never read from one that had lost its calls. And `end_not_seen` halved a trace once for each host, for one event.

Two misses were holes in the shop's truth, and no gain of ours. Refused connects had no parent, which made the 16 and 26 points with `catalog` killed. And nginx logs a request only at its end, so right links of
unfinished ones counted as wrong, which made the 70% in 5 s. Earlier recordings keep those holes.

## Not solved

The [accuracy page](../docs/reference/accuracy.md#confidence) has the eight recordings that were held out. I looked into their misses only afterwards, and fitted nothing to them.

- From timing alone, a shop that keeps up is 12.4 and 14.7 points too low. Without its checkouts that is 11.1 and 9.4. Those make a call that no agent can read, so their doubt is probably right, and the truth cannot show it. The rest is not traced.
- From timing alone, two cores give 11.0 and 21.9. In the one that I traced, unread requests were 89% exact and rated 50%. `abandoned.rs` charges them with every call that is lost in the next 5 s. It should count only the excess over the usual rate.
- nginx's pending connects still have no parent in the truth. In one run on two cores its worst 5 s is thus 61%, and 98% without them.
- On a new seed, ten calls three at a time at 500 at once are 37% right and off by 41 points, with a worst 5 s of 57%. It probably comes from the network, which may raise a link of low trust to sure. It has no test yet.
- The weights were fitted before the flow learned to recover from a bad start, and only checked after.
- Within the fit, the flow's formula is off by over 10 points for whole requests of four shapes: two loops on one connection (22 too high), loops that two requests start together (13),
  requests that arrive ten at once (14), and loops of a thousand calls (14 too low).
