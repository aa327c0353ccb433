# K771: counters fall at a restore (open)

**Found by** an independent tester (a model), with a real Prometheus.

**How it showed.** At a true 25 requests a second, `rate(…[30s])` peaked at 39 to 102 after a restore, in 5 of 5 runs, and at 26 after a restart.

**Cause.** The counters go back to the backup's values. Prometheus takes that for a reset, and counts their whole history again.

**Not tried,** for lack of time: starting them at 0, or a label for each history. There is no test.
