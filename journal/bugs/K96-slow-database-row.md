# K96: a slow database's row has false figures and a dead link

- **Found by:** an independent tester (a model).
- **How it showed:** A database with no agent took 0 before, and its link found no trace.
- **Cause:** The added time moved to the culprit and the usual time did not. The link searched for the address as a
  service.
- **Fix:** Both move, and the row has `named`, the call that a search finds it by.
- **Test:** `an_unseen_callees_row_has_its_usual_time_and_names_the_call_to_it` in
  `crates/3-serve/api/tests/api/culprits.rs`.
- **Cost:** None measured.
- **Still open:** for a callee that times out, the earlier time is still only its own.
