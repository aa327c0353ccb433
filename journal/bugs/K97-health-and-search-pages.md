# K97: untrue statements on the health, search and overview pages

- **Found by:** an independent tester (a model).
- **How it showed:** Health was green above 5,339 dropped packets, and said that every node reports beside one that had
  refused a connection. A search's last page said that nothing matches. A service's own errors were charged to a database that broke later.
- **Cause:** the verdict looked at neither the unseen losses nor the gaps, and kept its sentence when an answer was
  missing. The search ignored that it was on a later page. An accusation went to one culprit as a whole, whenever its failures came.
- **Fix:** each page says what is so. The failures before a culprit's onset are questioned as if only those steps were stored. If that
  names another, they are its, and so are the later ones unless they have risen. The overview and the map share this.
- **Test:** three tests in `crates/3-serve/api/ui/tests/health.test.js`, and
  `a_callee_that_breaks_later_is_not_charged_with_its_callers_earlier_errors` in `crates/3-serve/api/tests/api/culprits.rs`.
- **Cost:** the counts are totals, so Health stays amber after one dropped packet, as it does after one dropped span.
