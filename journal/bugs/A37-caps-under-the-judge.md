# A37: sure traces lacked stored calls, and four caps hid that

**Found by** the fault tests. A reviewer (a model) saw that the caps only quieted their judge.

**How it showed.** Of the requests that lost a call, 96% were sure. The judge objected only over 0.99, and the caps were 0.95, 0.985, 0.99 and 0.99.

**Cause.** A request left while its call was undecided, and nothing charged it for that call.

**Fix.** The judge also holds each process's traces from 0.9 up against their confidences. The caps are gone. A request waits up to 1 s for a call
that it may have made, or takes its share as doubt. [Claims](../matcher-claims.md#in-the-product) has the figures, and what was tried in vain.

**Tests.** `a_short_request_is_seldom_sure_without_a_call_that_a_long_one_lets_go`, `missing_calls.rs` and `claims/tests.rs`.

**Cost.** From timing alone, a trace's median wait in the linker rises by about 0.15 s. Where a capture begins amid a crowd, 60% of its first requests are sure, against 69%.

**Left.** Unprompted parallel calls and hedges. A calibrated rating over 0.99 will now and then lack a call, which the judge never allows.

The three real scenarios on `busy` show that: 2, 4 and 2 of about 200,000 traces. The first of each was rated 0.991 or 0.992, at the load's start.
No cap was put back. They are marked as expected to show that breach, up to 15 times, and fail on any other.

## Requests that were short of a call

Those were put down to a young model, wrongly. `replay --robbed --effort 0.5` on `busy` shows them at any age, mostly in a hurry. In eight of nine, a fan-out had left without one of its calls, which an open rival wanted.
Such a request has no pause and no like call, so it had no claim.

Each call that goes astray leaves some request short. So a request that lacks a usual call, while a like one within it is undecided, now takes the share of such requests that those calls explain.
On four seeds the nine fell to one, which had traded a call and was rated 0.992, as that link was. It cost `marrowgate` about a point of sure and exact traces.
The test is `a_request_in_a_crowd_is_not_sure_without_a_call_that_its_method_always_makes`.

From 0.99 to 0.997, 10 to 16 requests of a run are inexact where their ratings admit about 280. So the rest are calibrated, the judge still allows none, and the scenarios keep their mark.
