# K131: folded runs overrule exact evidence

- **Found by:** an independent tester (a model).
- **How it showed:** with `shares` naming each call's request, 4,238 of 29,900 links of loops on one connection were wrong and sure.
- **Cause:** Runs are folded before evidence is read, and a loop never compared `shares`. A class had one burst at a time, so two
  threads that fanned out together cut each other's runs into pieces.
- **Fix:** A call joins a run only if its `shares` adds nothing to the run's. Each thread has its own burst.
- **Test:** `a_loop_is_not_folded_against_its_shared_values` in `crates/2-trace/link/tests/link/rivals.rs`.
- **Result:** three generated loops on one connection went from 73.5% to 100%.
