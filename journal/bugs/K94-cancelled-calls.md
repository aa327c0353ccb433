# K94: wrong first failures around cancelled calls

- **Found by:** an independent tester (a model).
- **How it showed:** 534 of 645 traces named a healthy call that was cancelled after a parallel call's 403. On asyncio,
  447 of 447 timeouts were `own_error`.
- **Cause:** A rejection was no candidate. In the second case the call outlives its request, so it is in another trace
  and the walk never sees it.
- **Fix:** A call that is given up within 10 ms of a parallel call's rejection was cancelled, and the rejection is
  named.
- **Test:** `a_call_that_is_cancelled_by_its_siblings_rejection_is_not_the_first_failure` in
  `crates/3-serve/api/tests/api/culprits.rs`.
- **Cost:** None measured.
- **Still open:** the timeout that is called `own_error`. The assembler would have to tell the walk of the calls that
  outlive a request.
