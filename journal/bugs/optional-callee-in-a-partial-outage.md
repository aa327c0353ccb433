# An optional callee is the first failure in another's outage

- **Found by:** an independent tester (a model).
- **How it showed:** while one callee failed most requests, an optional one that began to fail too was named in their traces, if it was called beside the first or after it.
- **Cause:** every failed request counted against the optional callee's error, so with over half of the requests failing it never became harmless. The walk then took the last call, or the first to end.
- **Fix:** a failure in which two callees failed counts against neither. Of two, the one whose errors have failed requests by themselves is named.
  Where both begin together and always fail together, nothing tells them apart, so the headline hedges.
- **Cost:** two more bytes for each kind of error that an assembler knows.
- **Test:** `an_optional_callee_is_not_named_wherever_it_is_called_and_however_many_requests_fail` and `of_two_callees_that_always_fail_together_neither_is_named_surely` in `crates/3-serve/api/tests/api/culprits.rs`.
