# K1041, K1042, K1043, K1044: a queue's backlog is guessed from a ratio

**Found by** an independent tester (a model). No fix has been tried yet. Causes are from reading, and none is confirmed by a fix.

## K1041

**How it shows.** A worker that has cleared its backlog is surely paged again two minutes later, for hundreds of late messages, though none waits.

**Cause.** `backlog` in `blame/src/harm/queues.rs` takes the draining burst as the usual ratio of processed to sent messages.

**Scene.** `incidents/caught_up_worker_is_paged_again`. One run ended:

```
no message has waited over 0.10 s since the worker caught up; it has had 1 new incidents
```

## K1042

**How it shows.** An incident is declared over while its queue's backlog still grows.

**Cause.** A guess: the short look misses what the long one sees.

**Scene.** `incidents/growing_backlog_is_declared_over`. One run ended:

```
256 messages wait, and more each second; 3 of 3 incidents have ended
```

## K1043

**How it shows.** A rule that renames a Celery worker pages it as dead.

**Cause.** A guess: the fetching connection keeps the old name, while acknowledgements take the new one.

**Scene.** `incidents/renamed_worker_pages_as_stopped`. One run ended:

```
all 517 messages were processed; 1 incidents
```

## K1044

**How it shows.** A slow outside API behind a queue is put on the entry service, with a hedge, if that is a few milliseconds slower.

**Cause.** `look_behind` in `blame/src/inquiry/mod.rs` excludes services that are upstream by calls, but not through a queue.

**Scene.** `verdicts/slow_mail_api_blames_the_front_door`. One run ended:

```
34 of 34 verdicts on the late messages name shop
```
