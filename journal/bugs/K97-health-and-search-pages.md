# K97: untrue statements on the health and search pages

- **Found by:** an independent tester (a model).
- **How it showed:** Health was green above 5,339 dropped packets, and said that every node reports beside one that had
  refused a connection. A search's last page said that nothing matches.
- **Cause:** the verdict looked at neither the unseen losses nor the gaps, and kept its sentence when an answer was
  missing. The search ignored that it was on a later page.
- **Fix:** each says what is so.
- **Test:** three tests in `crates/3-serve/api/ui/tests/health.test.js`.
- **Cost:** the counts are totals, so Health stays amber after one dropped packet, as it does after one dropped span.
- **Still open:** a service's earlier errors are charged to a callee that broke later.
