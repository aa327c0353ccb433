# K87: a spent deadline or an open breaker names the caller

- **Found by:** an independent tester (a model).
- **How it showed:** `web` was surely named while `auth` used up its deadline, and while its breaker was open on calls
  90 times slower.
- **Cause:** An impatient caller was convicted before any doubt. Stopped calls were looked for only on whole edges.
- **Fix:** A slower sibling that accounts for the lost time is followed, and so is one method whose calls have all but
  stopped and are five times slower. An impatient or flooding caller is doubted if a callee is slower.
- **Test:** `a_spent_deadline_or_an_open_breaker_leads_to_the_slower_callee` in
  `crates/3-serve/api/tests/api/culprits.rs`.
- **Cost:** None measured.
