# A rare route's errors behind TLS keep the all-clear

- **Found by:** an independent tester (a model).
- **How it showed:** with TLS on every hop, 30% of a route's 0.8 requests a second failed for 200 s, with an answer of a size of its own. The overview was calm on 5 seeds of 5. At 6 requests a second it is `unknown`.
- **Cause:** by a reading of `hidden_errors.rs`, a new size counts only if something follows from it. About 48 errors are under 5% of the caller's answers, and the queries that they leave out are within four deviations of the 160 expected.
- **Fix:** none, and none was tried. Lower thresholds would take the all-clear from more healthy releases, which leave like records.
- **Test:** `known_issue_a_rare_routes_errors_behind_tls_get_no_all_clear` in `crates/3-serve/api/tests/api/hedges.rs`, expected to fail.
