# A rejection that is turned into a 500 names the caller

- **Found by:** an independent tester (a model).
- **How it showed:** a gRPC callee answered `UNAUTHENTICATED` or `ABORTED`. Every trace named its caller, as `own_error` with confidence 1, while the headline named the callee.
- **Cause:** agents call such answers no errors, and the walk followed only errors.
- **Fix:** a last call's rejection that good requests seldom get is named at half the confidence, once failures keep following it, as an answer of a new size is. Until then the caller's confidence is halved.
  Over a period the blame goes back to the caller if the rejections are no more common than before its failures. Otherwise the caller is the callee's rival.
- **Tried:** nothing else.
- **Cost:** the traces of a caller that begins to fail on a rare and usual 404 name that call, though the headline names the caller. [That was mended](callee-named-for-a-usual-404.md).
- **Test:** `failures_that_keep_following_a_new_rejection_point_at_that_call`, seen to fail first, and `a_service_that_begins_to_fail_on_rejections_that_it_always_got_is_named`,
  in `crates/3-serve/api/tests/api/culprits.rs`.
