# The flow goes first, and the cheap matcher goes

## The problem

`link` had three engines behind a contest, and the dearest started every process. The flow alone was within a point on most inputs, so making it first looked like a small step.
It was not: with the order turned round and `routine` deleted, 45 of 214 tests failed. They had all been passing on the search.

Figures are single runs in the dev profile, at a load of 35 to 100 on 32 cores. Costs are good only as ratios. **The shapes and tests named here were tuned on, and no new seed was tried.**

## What was ported

Links right, by the flow alone.

| mechanism | before | after | what mattered |
| --- | --- | --- | --- |
| three branches; a window, at 100 at once | 75; 62 | 98.3; 76 to 81 | A stance remembers its earlier calls that are still out. Their return is weighed in the state in which they were sent, so interleavings share what is learned |
| a hedge | 93.0 | 99.0 | See below |
| workers behind a backlog | 75 | 99.9 | The first audit counted only calls that timing was sure of. Behind a backlog those are mostly chance, and it dropped the rule just when it was needed: 81% |
| loops of 1,000 calls | 82 | 99 | A loop keeps its connection. Only for classes with 64 calls a response, since a busy pool hands connections over just as promptly |
| a timer on the requests' own callee, left alone | 64 to 82 | over 95 | One more predecessor in the first pass. The search's finder is shared |
| an optional call after a wait (`marrowgate`'s `ledger`) | 47 to 65 | 97.2 | See below |
| a millisecond clock | expected 33 | test passes | A call sorted before the input of its own millisecond |

A model is saved as counts by place, with a byte for each bin that is in use. The same form is lent. What probes showed is left out, or an instance without them would keep calls for claims that never come.

**Hedges** were learned in some runs and not in others. We blamed the finder of the delay, and replaced it with a plainer one, which changed nothing. The cause was the step after the first call's return: until that was learned,
a hedge that lost could not win its place, and so never taught it. A hedged request now goes on from either return by the step that it already has.

**`ledger`** lost its `SELECT` for good, while it said 93%. Marking the class as no background work gave 65%, and then the wrong method took it. What worked, in one step and not measured apart: the class is known without matching, by a response
following 80% of its replies; a new step to it uses the state's own gaps, not the prompt ones; and it teaches no further call.

## Faults that this turned up

- A young graph is made afresh, which set the typical gap to zero for that round. So every call passed for unprompted.
- Nodes were dropped before the step that followed them was learned. A response after a call of 2 s taught about a tenth as often as it should.
- Responses were sampled one in four and calls not at all, with no weight for that. Loops seemed four times as likely to go on.
- A new flow believed that it had a queue, so the search never challenged in the first round.
- Requests that leave at once, while no call is out, were counted as idle time.
- The search indexed past its board when it met a request with calls already linked. Those links are now taken back in its copy.
- A haze was not saved. An heir that met its end got 78% in that second, against 95%.
- The rate of failed calls was counted over a second even in their first 50 ms, so requests' own errors passed for a shared call's.

## When to ask the search

| option | outcome |
| --- | --- |
| When the flow expects under 97% | On `production` with evidence it helped one process by 19 points and six by 2 to 5. It cost five others 2 to 6, and took `tariffs-events` from 97 to 71%, with sure links 40% right in its worst 5 s. A search that starts in mid-storm learns a wrong plan, and is sure of it |
| More deviations, or a warmer search, before it wins | 71 to 85% there |
| Outside crowds: only under 90%, and never with shared values | Kept |
| Wait for the expected accuracy to fall in a slowdown | 36% in the first second of tenfold gaps, against 94% by the search alone |
| By the beliefs in undecided calls | 68 to 80% |
| By the first pass's surprise, in the same round, with a search that learned the crowd at its start | 94%. Kept, though it means that the search runs for some seconds on crowds where the flow does well |

## Where it stands

From second 5 on, the two builds side by side, before the flow's loops were tuned.

| | links right, before and after | µs a span |
| --- | --- | --- |
| `marrowgate` | 99.14, 99.18 | 6.2, **14.5** |
| `production` with evidence | 96.06, 96.29 | 39.8, 37.3 |
| with probes | 99.17, 99.29 | 7.0, 7.9 |

## What still needs the search

With challenges turned off, 28 of 225 tests fail.

| cause | tests | flow alone |
| --- | --- | --- |
| dozens of calls within a gap | `haze`, `hints`, `failover`, `pace` (two each); `deploys` (tenfold gaps, a change in a slowdown); `accuracy` (cold start); `shapes` (many calls) | 4 to 91%. A node holds 16 labels, and the middle of a chain needs about 64 |
| a wrong plan that stays | `deploys` (all change at once, slow start); `honesty` (overload at the start) | 56 to 95%. A fresh flow as the challenger should do |
| a fixed delay in a crowd | `shapes` (three); `saturation` (fixed wait) | 0 to 94%. `belief/board/delay` needs no matching, and could date the flow's inputs |
| saturation | `saturation` (two) | 92% from cold; rated too low |
| ratings | `confidence`; `honesty` (exact as often); `twins` (a wait follows) | 5 to 6 points too low in the first two |
| others, one each | requests that fail together; fan-outs sent in turn; a thousand methods; an event loop that waits | 80, 49, 86, 46% |

Of services, that leaves `incident`'s slow phase, `saturated`, and half a point on the busy Go process.

## Not solved

[A later entry](matcher-recovery.md) takes up the cost, the cold start and the search's spare parts.

- **`link` is no smaller.** About 3,400 lines went, and as many came with these ports and others. It has 30,000, of which `belief` and `model` are 14,200.
  The search's `guess`, `waits`, `last_calls`, `jobs` and rating by exclusion serve quiet processes that it now seldom gets. They were not ablated.
- **`marrowgate` costs over twice what it did.** A calm process costs the flow 4 to 5 µs a span, and cost `routine` 1.5 to 3. The flow has no short path for an output with one candidate.
- The aim of 6 µs on `production` is missed. The flow alone cost 12 with evidence.
- `flow/rating.rs` has five caps for cases that the weights overrate, and the links' base odds were lowered by 0.25 without a fit. They should be signs.
- Several tests pass by a fraction of a point, and flipped with unrelated changes: hedges in a crowd, a warm process that saturates, and requests being exact as often as they are said to be.
