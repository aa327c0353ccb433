# N6, K1227, K1226, K1224: limits of time fit only near nodes

**Found by** an independent tester (a model). The project already knew of N6. No fix has been tried yet, beyond what 0.3.0 has. Causes are from reading, and none is confirmed by a fix.

## N6

**How it shows.** With round trips of 240 ms between sites nodes drop out, and at 300 ms all traces are late. None is lost. The cause is not traced.

**Cause.** Fixed limits of 250 to 500 ms in `consensus` and `pipeline/src/heartbeat.rs` are the likely cause. They should follow measured round trips.

**Scene.** `cluster/round_trips_of_300_ms_stop_the_cluster`. One run ended:

```
at 300 ms, 1971 of 1971 requests are late, and 64018 of 79861 spans are in traces
```

## K1227

**How it shows.** With 130 ms between sites, the backlog of a 20 s outage drains at about real time. New requests then go late, up to a minute after the fault.

**Cause.** Late batches may be only 2 s ahead of the horizon, and each step of that takes several round trips (`pipeline/src/linking/credit.rs`). The late wave is probably the live window's closing.

**Scene.** `cluster/far_sites_drain_slowly_and_go_late_again`. One run ended:

```
at 130 ms the lag is over 10 s until 49 s after the return, and 260 of 3664 later requests are late
```

## K1226

**How it shows.** With 120 to 140 ms between sites, one status in twenty shows a sound node as down.

**Cause.** A node counts as silent after 600 ms, but waits for each heartbeat's commit and then 200 ms (`catalog/src/state.rs`, `pipeline/src/heartbeat.rs`).

**Scene.** `cluster/far_nodes_are_shown_down`. One run ended:

```
at 140 ms, 1 of 44 statuses show a sound node as down
```

## K1224

**How it shows.** With 60 ms between sites, a call in a new cluster's first second can be parted from its callee, which says `caller_missing` though both are stored. It depends on timing.

**Cause.** Not traced. The two sides may meet just after one has given up waiting for hosts' first contact.

**Test.** There is none yet.
