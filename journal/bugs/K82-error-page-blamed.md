# K82: an error page or an error tracker is blamed

- **Found by:** an independent tester (a model).
- **How it showed:** 509 of 510 traces named the service that renders error pages. A tracker that throttled the reports
  took the headline from the service that sent them.
- **Cause:** Any call on the error path made the real failure look got past. Over a period, calls in no request counted
  as not got past.
- **Fix:** An earlier failed call is named if requests are known to fail after it. Calls in no request that have
  multiplied with the failures explain nothing.
- **Test:** `what_is_called_because_of_a_failure_is_not_its_cause` in `crates/3-serve/api/tests/api/culprits.rs`.
- **Cost:** The first three traces of an incident still name the page, while that is learned: 3 of 203.
