# K74: all-clear while a whole route hangs

- **Found by:** an independent tester (a model).
- **How it showed:** `calm` with 450 checkouts of 650 ms open, and with a 10 ms route named `/shipments/events`.
- **Cause:** Open requests were discarded unless the method usually took under 0.5 s, and always if its name sounded
  like a poll.
- **Fix:** They also count if the oldest has outlasted twice the longest that ended. Roll-ups keep no maximum, so that
  is bounded from each step's mean and variance.
- **Test:** `a_hanging_route_is_named_whatever_its_name_or_usual_time` in `crates/3-serve/api/tests/api/all_clear.rs`.
- **Cost:** None measured.
