# All-clear while a few of a route's answers take seconds

- **Found by:** the model that mended the other all-clears, with new generated incidents.
- **How it showed:** 3% of payments took 5 s in place of 0.3 s for two minutes, and the overview was `calm` on two seeds of two.
- **Cause:** blame saw only each step's mean and spread, and the mean rose by less than half.
- **Fix:** a roll-up's figures also count the spans over half a second, by doublings, from the histograms that were stored anyway.
  An entry is unusual if clearly more exceed a time than used to exceed half of it, in three steps or more. Nobody is named for that alone.
- **Cost:** none measured. A stall that lasts under 20 s is still passed over, so that one pause of a process is no finding.
- **Test:** `a_few_very_slow_answers_get_no_all_clear_unless_they_are_usual_or_one_pause` in `crates/3-serve/api/tests/api/all_clear.rs`.
- **Later:** with ten minutes of history a step is 40 s, so three steps kept the all-clear for over a minute. Two that make 50 s now do.
