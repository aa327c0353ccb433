# An optional callee that dies in an outage takes the blame

- **Found by:** the model that mended verdicts, in an independent tester's generated incident.
- **How it showed:** `ads` had always failed without harm, and died 20 s after `orders` broke. It was named surely, for 88% of the failures.
- **Cause:** a connect has no method, so any later call to the same port passed for its retry, and the first attempt is named. What good requests do was learned only from traces with no error at all, and there were none.
- **Fix:** every trace that did not fail can teach. A call is no retry of a connect if good requests make it only to other addresses, and other calls to this one. All 1,800 traces now name `orders`.
- **Tried:** the wider learning alone changed nothing.
- **Cost:** one more count for each call of the sampled traces.
- **Test:** `what_good_requests_do_is_learned_though_an_optional_callee_always_fails` in `crates/3-serve/api/tests/api/culprits.rs`, seen to fail first.
