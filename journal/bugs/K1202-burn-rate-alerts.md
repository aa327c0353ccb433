# K1202, K1203: the burn-rate alerts miss a service that is down

**Found by** an independent tester (a model). No fix has been tried yet. Causes are from reading, and none is confirmed by a fix.

## K1202

**How it shows.** The burn-rate alerts miss calls that never arrive, if the service also serves callers with no agent.

**Cause.** `deploy/service-alerts.yml` subtracts all that the service served from the calls of monitored clients alone.

**Scene.** `connectors/burn_alerts_miss_calls_that_never_arrive`. One run ended:

```
77% of the calls to pay failed, and it has no alert
```

## K1203

**How it shows.** A dead service's burn-rate alert ends after six hours, while its callers still fail.

**Cause.** Its own series are idle, and are dropped (`alerting/src/service_metrics/counters.rs`). The alert takes its budget and labels from those.

**Scene.** `connectors/burn_alert_ends_after_six_hours_down`. One run ended:

```
42 calls to pay fail each second, and its alert has ended
```
