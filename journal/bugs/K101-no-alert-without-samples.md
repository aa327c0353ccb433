# K101: no alert when all nodes are down or wait after a restart

- **Found by:** an independent tester (a model).
- **How it showed:** No alert in 170 s with every node dead, nor in 15 minutes of nodes that answered `/metrics` with
  503.
- **Cause:** `ReqpathClusterUnreachable` needed a sample of 0, and such nodes give none.
- **Fix:** It fires unless some node of the job reports 1. The job is known by its name or by its samples of the last 7
  days. That still needed an `up` series, which service discovery takes away with the last dead node, as a second tester showed.
  So a sample of the last day is enough by itself.
- **Test:** `deploy/alerts.test.yml`.
- **Cost:** A job whose name holds `reqpath` but which scrapes something else fires it. So does a retired or renamed job, for a day.
