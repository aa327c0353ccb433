# A request is sure though its call could not be read

- **Found by:** an independent tester (a model).
- **How it showed:** Express called grpcio over TLS once for each request of one method. All 235 good traces lacked that call, and were rated 0.9 or more. With the callee frozen, 73 of 85 failed ones surely said `own_error`.
- **Cause:** The agent's marks left the matcher at once, and counted against no request.
- **Fix:** `link/src/blind.rs` compares how often marks begin within a method's requests with how long those are open. At odds of 8,000 to one, that method's requests are rated 0.5 at most.
  Doubting every request of a marked process was not tried, since an exporter or a queue's client would then cost all its traces.
- **Tried:** one run of the tester's script, of 25 s before the freeze: 91 of 230 good traces are still sure. Beside unreadable background work, generated at 1 to 40 requests a second, 98% or more stay sure.
- **Cost:** all requests of such a method are doubted, even if only some make the call.
- **Left:** the first ten or so marks, also after a move to another node or two minutes with none. A method that is hardly ever idle. The first failure does not read a request's confidence, so 79 of 93 still surely say `own_error`.
- **Tests:** `crates/2-trace/link/tests/link/blind.rs`. `only_the_methods_that_make_unreadable_calls_are_not_sure` was seen to fail without the fix, and there is a `known_issue` test for a method that is never idle.
