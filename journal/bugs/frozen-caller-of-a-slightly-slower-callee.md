# A frozen pgbouncer gets PostgreSQL named surely

- **Found by:** the shop's scoreboard, on a busy machine.
- **How it showed:** "postgres is where 100% of 152 failures began: it is slow". Its queries had gone from 0.7 to 2.1 ms in the 10 s before pgbouncer froze.
- **Cause:** requests that never end add no time, so that slight rise was all the time that pgbouncer had added, and seemed to explain it.
- **Fix:** slower calls explain a service that holds requests open only if they keep a connection busy.
- **Cost:** none measured.
- **Test:** `a_callee_that_was_a_little_slower_does_not_explain_a_frozen_caller` in `crates/3-serve/api/tests/api/culprits.rs`.
