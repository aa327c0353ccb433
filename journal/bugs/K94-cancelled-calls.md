# K94: wrong first failures around cancelled calls

- **Found by:** an independent tester (a model).
- **How it showed:** 534 of 645 traces named a healthy call that was cancelled after a parallel call's 403. On asyncio,
  447 of 447 timeouts were `own_error`.
- **Cause:** A rejection was no candidate. In the second case the call outlives its request, so it is in another trace
  and the walk never sees it.
- **Fix:** A call that is given up within 10 ms of a parallel call's rejection was cancelled, and the rejection is
  named. The linker lists the calls that outlive a failed request. If the request had been waiting for one, and gave it up within 50 ms
  after its answer, the reason is `timeout`. If the call went on, the `own_error` has half its confidence.
- **Tried:** finding such calls among the step's detached fragments misses those that are still open when their request leaves.
- **Test:** `a_call_that_is_cancelled_by_its_siblings_rejection_is_not_the_first_failure` in
  `crates/3-serve/api/tests/api/culprits.rs`, and `a_call_that_is_closed_just_after_its_request_failed_makes_that_a_timeout` in
  `crates/2-trace/offline/tests/offline/cases.rs`.
- **Cost:** The first failure is the request, since the call is in another trace. An own error beside a slow call that nobody awaits is rated lower.
- **On a busy machine** the cancelling took over 10 ms in 30 of 219 traces, which named the cancelled call surely. Such a timeout now has half the confidence.
