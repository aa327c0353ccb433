# K102: no alert for spans dropped in a long outage

- **Found by:** an independent tester (a model).
- **How it showed:** `ReqpathSpansLost` stayed quiet after an outage of 315 s in which an agent's spool overflowed.
- **Cause:** The counters have no samples without a majority, and `increase` over 5 minutes cannot see a step across a
  longer hole.
- **Fix:** The rule also compares with the last sample from over 5 minutes ago, up to a day back. `ReqpathCaptureLoss`
  had the same fault.
- **Test:** `deploy/alerts.test.yml`.
- **Cost:** None measured.
