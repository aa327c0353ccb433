# K1255: pages go wrong beside other troubles

**Found by** an independent tester (a model). No fix has been tried yet. Causes are from reading, and none is confirmed by a fix.

**How it shows.** Beside five open incidents, a total outage joins `(other)`, and its critical notice comes up to 30 s late.

**Cause.** `alerting/src/notices.rs` holds all news of `(other)` for the next repeat, even a rise to critical.

**Scene.** `incidents/outage_beside_five_warnings_is_late`. One run ended:

```
the webhook and Alertmanager heard of pay after [3, 20] s
```
