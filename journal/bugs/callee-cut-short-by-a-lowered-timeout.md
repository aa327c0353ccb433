# A lowered timeout names the callee that it cuts short

- **Found by:** the model that mended verdicts, on generated records.
- **How it showed:** a caller lowered its timeout to 22 ms, and its healthy callee, which takes 20, was named surely.
- **Cause:** a callee that ends its request as its caller gives up has a failed span inside the call, which the walk names as `own_error`. Only a `timeout` was asked whether its caller had become impatient.
- **Fix:** over a period, requests that only ended with their calls are questioned as those calls' timeouts, if the caller gives up sooner than they usually end.
- **Tried:** nothing else. Stopping the walk at such a call would lose the deeper cause of nested timeouts.
- **Cost:** none. Each trace still names the callee's span, and its view adds who is behind it.
- **Test:** `a_callee_that_is_cut_short_by_a_lowered_timeout_is_not_named` in `crates/3-serve/api/tests/api/culprits.rs`. The generated incident was seen to fail first, and this test was not.
