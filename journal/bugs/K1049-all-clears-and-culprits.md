# K1049, N12, U24, K1040: an all-clear or a culprit is stated on too little evidence

**Found by** an independent tester (a model). The project already knew of N12, U24. No fix has been tried yet, beyond what 0.3.0 has. Causes are from reading, and none is confirmed by a fix.

## K1049

**How it shows.** After the nodes' clocks leap an hour ahead, or the cluster was down that long, an agent that has been silent for seconds counts as gone. An all-clear then covers its failures.

**Cause.** Silence is counted in cluster time, leaps and outages included (`records/src/status.rs`, `api/src/status_snapshot.rs`).

**Scenes.** `verdicts/clock_leap_hides_a_silent_agent`, `verdicts/long_outage_hides_a_slow_agent`. One run of each ended:

```
3 of 3 answers lack 600 failed requests with no warning; the mood is calm; /metrics has 0 silent agents
3 of 3 answers lack 600 failed requests with no warning; the mood is calm; /metrics has 0 silent agents
```

## N12

**How it shows.** An optional callee that fails every call, just while its caller fails every request after calling it, is surely named. No record tells it from a needed one. So is a callee that slows a little just as its caller slows much.

**Cause.** Nothing asks whether the past has shown that the callee is needed (`blame/src/inquiry/control.rs`), or how much of the added time is the callee's (`waiting.rs`).

**Scenes.** `verdicts/optional_callee_is_surely_named`, `verdicts/callers_own_slowness_is_put_on_its_callee`. One run of each ended:

```
[failing, sure=True; 2464 of 2464 failed] hints is where 100% of 2,464 failures began.
[slow, sure=True; 0 of 2324 failed] hints adds 353 ms to the average request.  That is >99.9% of all added time, and the largest part is in GET /hints. It shows as trouble in orders.
```

## U24

**How it shows.** The all-clear stands while three users in five get a new 404 and try again, and while failures are answered with 200 or inside unread TLS.

**Cause.** New rejections count only from half of a route's requests, and unreadable outcomes not at all (`blame/src/calm`).

**Scene.** `verdicts/all_clear_beside_new_404s`. One run ended:

```
[calm, sure=True; 0 of 3977 failed]  No request is failing or slower than before.  None of 3,977 requests failed.
```

## K1040

**How it shows.** In about every second start of the demo, one incident covers several of its faults.

**Cause.** A recovery takes 30 to 50 s to prove, and the demo's calm lasts 40.

**Scene.** `incidents/demo_merges_its_faults`. One run ended:

```
the demos' incidents last [[0, 20, 81], [0, 90, 20], [174]] s
```
