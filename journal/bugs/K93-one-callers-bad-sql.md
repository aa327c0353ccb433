# K93: one caller's bad SQL surely names the database

- **Found by:** an independent tester (a model).
- **How it showed:** The database was named, sure, while its other callers were well.
- **Cause:** Nothing compared a callee's errors across its callers.
- **Fix:** If others' calls of that method are spared, the finding hedges and has the caller as its rival. The records
  cannot tell a bad query from a lost table.
- **Test:** `a_database_that_fails_one_caller_alone_has_it_as_a_rival` in `crates/3-serve/api/tests/api/culprits.rs`.
- **Cost:** A real fault that only one caller meets is hedged too.
- **Why it names nobody surely:** the shop's incident that renames a view leaves the same records, and its culprit is the database:
  one caller's `SELECT`s fail, and another's do not. Only the error's code would tell them apart, and records have none.
  Most codes would not either: a mistyped column and a dropped one both give PostgreSQL's 42703.
  `known_issue_one_callers_bad_queries_name_that_caller` is expected to fail.
