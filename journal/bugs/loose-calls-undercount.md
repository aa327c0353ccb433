# `loose_calls` leaves out callees that outlast their call

- **Found by:** an independent tester (a model).
- **How it showed:** the overview counted no loose calls where the export held 24 traces that were no requests.
- **Cause:** such a root was used only to name its caller's callee, and was added to no list.
- **Fix:** every root is either a request or loose. Stored roll-ups had the counts already.
- **Cost:** none.
- **Test:** `a_callee_that_outlasts_its_call_counts_among_the_loose_calls` in `crates/3-serve/api/tests/api/overview.rs`, seen to fail first.
