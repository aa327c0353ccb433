# All-clear while a few of a route's answers stall

- **Found by:** the model that mended the other all-clears, and then independent testers (models).
- **How it showed:** `calm` while 3% of payments took 5 s in place of 0.3 s; for 40 s of pauses of 1 s every 8 s; and while 4% of a carrier's answers took 1.2 s.
- **Cause:** blame saw only each step's mean and spread. The first fix counted stalls only from a second on, and told them from one pause by the steps that they lay in, which can be 40 s long.
- **Fix:** figures count the spans over an eighth of a second, by doublings, from the histograms that were stored anyway. An entry is unusual if clearly more exceed a time than used to exceed half of it.
  One pause is passed over. Where stalls lie in too few steps to tell, those are read again in steps of 10 s. Nobody is named for stalls alone.
- **Tried:** generated records, 20 seeds. The table has the runs that were still `calm`, 40 s and 60 s after the onset. Bounding one pause by the requests that arrive during it needed no second read, but did no better, and gave 4 false alarms in 135 looks.

  | | before | after |
  | --- | --- | --- |
  | pauses of 1 s every 8 s, at 2 requests a second | 20, 16 | 4, 1 |
  | 4% take 1.2 s, at 4.5 a second | 19, 2 | 5, 0 |
  | the same with 50 s of history | 6, 0 | 3, 0 |

- **Cost:** one more roll-up query while an entry has had a pause. Ten healthy routes with heavy tails, rare slow answers, hiccups or a pause every 200 s were `calm` in 540 looks of 540.
- **Left:** stalls that are fewer than four or lie within 20 s, as in the runs above that stayed `calm`. [A later fix](first-stalls-keep-the-all-clear.md) took most of those, and replaced the second read.
- **Test:** `a_few_very_slow_answers_get_no_all_clear_unless_they_are_usual_or_one_pause` and `stalls_that_recur_within_one_step_get_no_all_clear`,
  which was seen to fail first, in `crates/3-serve/api/tests/api/all_clear.rs`.
