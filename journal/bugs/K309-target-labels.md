# K309: Kubernetes' target labels spoiled the dashboard and the rules

**Found by** an independent tester (a model).

**How it showed.** With `pod`, the dashboard gave 332 requests a second for 111. With `service`, none of 13 services had an error ratio.

**Cause.** `max without (instance)` kept every other label of a target. Prometheus renames our `service` where the target has one.

**Fix.** `max by` the series' own labels, after `exported_service` has been put back. `honor_labels` would have done too, but only for those who read of it.

**Test.** The last case of `deploy/service-alerts.test.yml`. The dashboard's list of services has not been opened in Grafana.
