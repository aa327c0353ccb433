# A call that waited belongs to the request that waited

**Problem.** Behind a full connection pool each call leaves just after another returns. The matcher took that return for its trigger,
so whole runs of links were shifted, at gaps that looked perfect: 42% right and rated 88%.

**Decision.** As for a [saturated process](matcher-saturation.md), find the wait without any link and take it out of the times, so that
the search and its model stay as they are. The inputs with no prompt answer are a queue, and each connection that is handed over serves
the oldest. The call is given that input's time. A pool counts as limited after 15 hand-overs in a row with no new connection.

| links right, cold, timing alone | before | after |
| --- | --- | --- |
| a pool that is 80% used | 76.7% | 99.45% |
| 95% used | 42.2% | 98.5% |

A worker that keeps its own connection looks the same, but responds before its connection is used again. The share of responses that
find it taken tells them apart. Asking instead that the queue start from an idle pool gave 35% where this gives 98.6%.

Workers behind a backlog are linked by their [ids](matcher-evidence.md). From timing alone they stay wrong, but are
[no longer sure](matcher-honesty.md). So waiting has one idea but still two pieces of code, `queue` and `handover`.

## A false fixed delay

FastAPI's `checkout` got 55% and 13% on two recordings. The watch for fixed delays had taken a callee's steady latency for one, and
wide fan-outs' returns for another. A delay must now show after arrivals too, and nothing may follow inputs sooner. It gets 98.6%.

## Overload at the start: not mended

On `overload-at-start` the hot process stays at 15% to 19% long after the overload. I guessed that it kept a bad model, and made it
start afresh when its backlog eased ("Link by evidence, order and waiting, and say honestly how sure", `78d3575`; taken
out by `65b075c`). That gained nothing. A cold start on the later traffic alone gets only 31%: its median gap is 6.7 ms throughout.
The 12 points or more between the two are unexplained.
