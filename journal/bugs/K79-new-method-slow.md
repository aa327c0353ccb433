# K79: all-clear while a route is 90 times slower under a call's new name

- **Found by:** an independent tester (a model).
- **How it showed:** `calm` with a mean of 583 ms against 82 ms.
- **Cause:** A method with no history adds no time, and the last check saw only attributed time and the overall median.
- **Fix:** Each entry's own duration is compared by [the guard](../all-clear.md). It says that the entry is slower, and
  names no culprit.
- **Test:** `an_entry_that_is_slower_under_a_new_calls_name_gets_no_all_clear` in
  `crates/3-serve/api/tests/api/all_clear.rs`.
- **Cost:** None measured.
