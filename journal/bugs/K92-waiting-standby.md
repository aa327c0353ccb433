# K92: calls that were open all along get their callee blamed

- **Found by:** an independent tester (a model).
- **How it showed:** Four background waits for a lock made `store` the sure culprit of its caller's own errors.
- **Cause:** Any three stuck calls were the strongest lead.
- **Fix:** Calls that were open before the last calm step do not count, unless the caller's requests are held too.
- **Test:** `calls_that_were_open_all_along_explain_nothing` in `crates/3-serve/api/tests/api/culprits.rs`.
- **Cost:** None measured.
