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
- **A second round:** on 3 seeds of 8 the breaker's caller was still named, surely. The step in which the breaker opened held 200 quick
  calls, which diluted the 11 slow ones to about five times the mean. The slow calls' size and number are now worked out from the
  added time and squares. `a_breaker_that_opens_in_the_middle_of_a_step_leads_to_the_slower_callee` shows it.
