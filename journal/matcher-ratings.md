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

## Not solved

- Whole traces of the three runs with unread requests are still 29 to 34 points off, though Express's own requests are within 7. In the one that I looked into, complete traces were 23% exact and rated 20%.
  Those marked `end_not_seen` were 74% exact and rated 21%. I suspect `abandoned.rs` in the proxy. In another of them the proxy's sure links were 70% right for 5 s, which is not traced.
- Links are rated too low in loops and with gaps of 1 ms. A loop of 12 at 500 at once gets 98.8%, and only 47% are sure.
- Links of loops of 40 at 500 at once are rated 61% and are 20% right.
- The flow alone rates whole requests wrongly by over 10 points on four of the tests' shapes: two loops on one connection (57 too high), loops that two requests start together (18),
  requests that arrive ten at once (14), and loops of a thousand calls (44 too low).
