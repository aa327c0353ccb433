# K86: a stalling callee is called as quick as ever

- **Found by:** an independent tester (a model).
- **How it showed:** The caller was named for timeouts of 250 ms on look-ups of 5 ms, beside exports of 1.5 s.
- **Cause:** Timeouts were compared with the whole edge's durations.
- **Fix:** They are compared with their own method's.
- **Test:** `a_timeout_is_compared_with_its_own_method` in `crates/3-serve/api/tests/api/culprits.rs`.
- **Cost:** None measured.
