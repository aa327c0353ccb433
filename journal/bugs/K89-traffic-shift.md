# K89: a shift in traffic makes the database slow

- **Found by:** an independent tester (a model).
- **How it showed:** "postgres adds 7.44 ms", sure, when a route with a slower `SELECT` grew tenfold.
- **Cause:** Time was compared by service and method, and all reads are named `SELECT`.
- **Fix:** Time is not added if the new mix of entries accounts for it, and the entries take as long as ever.
- **Test:** `a_shift_between_entries_does_not_make_their_database_slow` in `crates/3-serve/api/tests/api/culprits.rs`.
- **Cost:** None measured.
- **Still open:** a changed mix under one entry, such as `POST /graphql`, names it [with a hedge](A68-heavier-mix-and-users-who-leave.md).
