# K1207, K1208: an incident's end does not reach every receiver

**Found by** an independent tester (a model). No fix has been tried yet. Causes are from reading, and none is confirmed by a fix.

## K1207

**How it shows.** With one address before two Alertmanagers, an ended incident fires for an hour in one of them.

**Cause.** Repeats spread over the replicas and last an hour, and the end is sent once (`alerting/src/notices.rs`).

**Scene.** `connectors/alert_outlives_its_incident_in_a_replica`. One run ended:

```
the ended incident fires in 1 of 2 Alertmanagers, for [58] more minutes
```

## K1208

**How it shows.** A webhook that takes over 10 s to answer hears an incident's beginning again and again, and never its end.

**Cause.** The limit of 10 s in `alerting/src/courier.rs`, and an end that waits for an accepted beginning.

**Scene.** `connectors/slow_webhook_never_hears_the_end`. One run ended:

```
in the minute after the end came 3 notices of its beginning and 0 of its end
```
