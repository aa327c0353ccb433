# K83: a callee whose errors were always harmless takes the blame

- **Found by:** an independent tester (a model).
- **How it showed:** After 513 traces of a real outage, 5,936 named an optional callee that had always failed.
- **Cause:** Every failed request counted against a routine error, even when another call explained it.
- **Fix:** Explained failures do not count. A long harmless error stays so while one request in nine survives it. A
  culprit whose own share of errors has not risen is not sure.
- **Test:** `an_error_that_was_always_harmless_stays_so_in_an_outage` in `crates/3-serve/api/tests/api/culprits.rs`.
- **Cost:** None measured.
- **Still open:** if the caller fails every request by itself, its traces come to name the callee. The headline then
  hedges.
