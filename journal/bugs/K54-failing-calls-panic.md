# K54: valid records panic the matcher

- **Found by:** an independent tester (a model).
- **How it showed:** an index out of bounds while teaching, for a new process whose calls mostly fail.
- **Cause:** Merged paths keep the pending calls of the likelier one. An arc could so react to a call that no kept arc claims, and only
  claims were pinned. The call's slot was then given to another span.
- **Fix:** A lattice also pins the calls whose returns and failures its arcs react to.
- **Test:** `a_lattice_holds_a_failed_call_that_it_reacts_to_but_does_not_claim` in `crates/2-trace/link/src/belief/search/graph.rs`.
- **Tried and failed:** two tests from end to end, one with the tester's 179 records and one with 30 random processes. Both passed without
  the fix. So the cause is from reading: the tester's file no longer panics, but other changes to the search came with this one.
