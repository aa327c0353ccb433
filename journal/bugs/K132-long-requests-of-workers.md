# K132: long requests lose their worker's evidence

- **Found by:** an independent tester (a model).
- **How it showed:** synchronous workers with requests of 17 s got 53% of links, though every span had its `thread`.
- **Cause:** A worker named its calls only when it responded, and a guess had given them away after 5 s.
- **Fix:** A worker with one open request, 2 s old, that has answered no later one, names its calls as they end.
- **Test:** `a_workers_calls_stay_with_its_request_however_long_that_takes` in `crates/2-trace/link/tests/link/evidence.rs`.
- **Result:** 261 of 489 generated links became 489, all sure.
