# K90: more traffic counts as new failures

- **Found by:** an independent tester (a model).
- **How it showed:** A steady 0.4% of failures was surely accused when traffic tripled, and took the headline from a
  real slowdown.
- **Cause:** Failures were compared per second.
- **Fix:** They are compared per request of the place where they began, unless that is new.
- **Test:** `failures_are_compared_per_request` in `crates/3-serve/api/tests/api/culprits.rs`.
- **Cost:** None measured.
