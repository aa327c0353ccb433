# K503, K502: an observed call whose request is unknown passes for background work

**Open. No fix has been tried.**

**Found by** an independent tester (a model).

**How it showed.** With probes, calls from a 10 s timer at 350 requests a second were sure background work with no `caused_by` (K503). So were such calls after a drain (K502).

**Cause.** `flow/names.rs` keeps a few thousand spans, and a new owner has none from before it. `observe_call` lets a call that names an unknown span stand in for that, and nothing then keeps it from being background work.

**Test.** `known_issue_an_observed_call_whose_request_is_forgotten_is_no_background_work`, with 684 such calls. It does not stage a drain.

**To try.** A call with an observed parent is never background work. Where its rule names requests, it can be detached to the id that it names.
