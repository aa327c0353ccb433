# K78: a lasting incident turns into the all-clear

- **Found by:** an independent tester (a model).
- **How it showed:** `calm` after 15 minutes of 90% 429s, after 45 minutes of 4 s queries, and after 20 minutes of a
  small route failing every request.
- **Cause:** The usual share of rejections came from recent steps only. A method slow in seven eighths of the steps
  became a long poll. Steady failures under 1% of all requests were tolerated.
- **Fix:** Both detectors use the distant samples, so the culprit is still named after an hour. The small route is
  caught by [the guard](../all-clear.md).
- **Test:** `a_lasting_incident_does_not_become_usual` in `crates/3-serve/api/tests/api/all_clear.rs`.
- **Cost:** A method that becomes a long poll under the same name is called slow until the samples are newer than the
  change.
