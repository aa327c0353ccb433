# A past period is accused of what began after its end

- **Found by:** an independent tester (a model).
- **How it showed:** 15 healthy minutes that ended 40 s before an incident surely named its culprit, as did 4 of 7 such periods.
- **Cause:** steps begin with the period, and the usual lengths are seven and a half of them. The last one reached up to a minute past the end.
- **Fix:** if anything is stored after the period, its last part is read as a shorter step.
- **Tried:** nothing else. Steps that end with the period would move the same mistake to its start.
- **Cost:** one more roll-up query for such a period.
- **Test:** `a_past_period_is_not_judged_by_what_came_after_it` in `crates/3-serve/api/tests/api/all_clear.rs`, seen to fail first.
