# "It was over" between the crashes of a loop

- **Found by:** an independent tester (a model).
- **Cause:** that was said 15 s after the last step with 30% of the worst rate, which a pause or a fall from a peak also gives.
- **Fix:** the detail says that the trouble has eased or paused, and that it comes and goes if it has paused before.
- **Cost:** a trouble that has really ended is not said to have.
- **Test:** `a_pause_between_crashes_is_not_called_the_end` in `crates/3-serve/api/tests/api/culprits.rs`.
