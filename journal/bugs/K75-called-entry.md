# K75: all-clear while an entry that a monitored service also calls is dead or rejects

- **Found by:** an independent tester (a model).
- **How it showed:** `calm` with 815 users refused beside a scraper, and with 5,320 throttled beside one call in 20 s.
- **Cause:** An entry was a service with no caller at all.
- **Fix:** An entry is a method that serves more spans in requests than monitored callers sent it.
- **Test:** `an_entry_stays_one_though_a_monitored_service_calls_it` in `crates/3-serve/api/tests/api/all_clear.rs`.
- **Cost:** None measured.
