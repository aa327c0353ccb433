# K74: all-clear while a whole route hangs

- **Found by:** an independent tester (a model).
- **How it showed:** `calm` with 450 checkouts of 650 ms open, and with a 10 ms route named `/shipments/events`.
- **Cause:** Open requests were discarded unless the method usually took under 0.5 s, and always if its name sounded
  like a poll.
- **Fix:** They also count if the oldest has outlasted twice the longest that ended. Roll-ups keep no maximum, so that
  is bounded from each step's mean and variance.
- **Test:** `a_hanging_route_is_named_whatever_its_name_or_usual_time` in `crates/3-serve/api/tests/api/all_clear.rs`.
- **What failed:** the first fix let such requests count as soon as the rate of completions dipped to 70%. A second tester
  showed healthy streams accused in 6 of 18 overviews, because a few of their callers got a quick 401. They now count only
  if answers that went well are missing by four deviations. `streams_are_not_stuck_because_a_few_of_their_method_end_at_once` shows it.
- **Cost:** None measured.
