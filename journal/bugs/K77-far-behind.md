# K77: all-clear while linking is far behind

- **Found by:** an independent tester (a model).
- **How it showed:** Sure `calm` in 7 of 15 answers while linking was 80 s behind and an incident ran.
- **Cause:** The judged period ended at now less the lag, and the mood knew nothing of the lag.
- **Fix:** No all-clear if a lag of over 15 s reaches the period, or if the status or the list of open requests cannot
  be had.
- **Test:** `time_that_was_not_seen_gets_no_all_clear` in `crates/3-serve/api/tests/api/all_clear.rs`.
- **Cost:** A cluster too busy to give its status within 1 s, or its open requests within 1.5 s, answers `unknown`.
