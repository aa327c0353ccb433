# K85: a slow canary is blamed on its caller

- **Found by:** an independent tester (a model).
- **How it showed:** "web makes many more calls than it did", sure, though it made one for each request throughout.
- **Cause:** All time on an edge with no history was taken for extra calls.
- **Fix:** A flood needs the caller's total of calls to have grown. Otherwise the callee that they moved to is
  questioned, with a hedge unless it is new.
- **Test:** `a_slow_canary_is_no_flood` in `crates/3-serve/api/tests/api/culprits.rs`.
- **Cost:** None measured.
