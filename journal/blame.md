# One model of blame

**Problem.** On nginx, Express, Flask, FastAPI, gRPC, HAProxy, Redis and PostgreSQL with default settings, `5aeb9ab` named
the right service in 5 of 17 incidents, and in 4 on a second trial. It was sure of most of the others. With HTTPS at
the edge it said "None of 3,120 requests failed" while 809 did. On the shop's scoreboard it got 8 right, 2 unsure and
22 wrong. Its headline was the commonest first failure, or the largest own time, and both are true only of a trace:

| incident | what each trace truly showed | so it named |
| --- | --- | --- |
| a gRPC server is killed | 2,334 requests fail with no call at all; only 5 connects are refused | the caller |
| a database is 30 ms slower | requests wait 12 s in gunicorn's backlog, and 0.25 s in queries. 2% of the links there were right | the caller |
| a failure behind TLS | the failed call is under a span with no outcome | the caller, or nobody |
| one call serves a batch | four of five failed requests have no call | the caller |
| a table is locked | the calls that matter are open, and so in no trace | the caller |

## The choice: question sums, not traces

**A rule for each case at the seal** was dropped on paper. The seal sees one trace, before most of the evidence exists: the
refusal is in another trace, perhaps on another node, and the batch's other members are sealed before the one that holds
the call. It also depends on links, which are worst in an incident.

**Chosen:** the seal only accuses. A query then follows each accusation down the graph of services, comparing each pair's
calls in the troubled steps with the calm ones. Joins are exact, so those sums need no link. It replaced the sharing-out
of timeouts among abandoned callees ([rollups.md](rollups.md#following-timeouts)), which is now one case of it.

What each part gains, on recordings of 76 incidents (the 32 of `incidents.toml`, and 44 of `harder.toml`), with one
part switched off at a time. The model was developed on these recordings, so the first row flatters it. A name that
only the balancer and the sidecar share is counted as right here. None of the 10 healthy runs accused anyone in any row.

| | right | right, hedged | unsure | wrong |
| --- | --- | --- | --- | --- |
| **all of it** (dfac693) | 68 | 6 | 2 | 0 |
| no questioning: only the callee that a first failure points at | 40 | 3 | 4 | 29 |
| without calls that hang | 59 | 7 | 5 | 5 |
| without calls that fail, or stop after failing | 57 | 7 | 8 | 4 |
| without slower calls | 62 | 7 | 6 | 1 |
| without rejections and the sizes of hidden answers | 66 | 6 | 3 | 1 |
| without the sample of unreadable connections | 67 | 5 | 4 | 0 |
| without calls that only stop | 68 | 6 | 2 | 0 |

No recording has the last case, since a killed process is always refused. It is for a container whose name stops resolving.

## First tries

These are the better guide to incidents that nobody has thought of. Each set was written before it was run, live, on the
model as it then stood. The first two were written with knowledge of the model, and the third without.

| set | right | unsure | wrong | healthy runs that accused someone |
| --- | --- | --- | --- | --- |
| the first 28 of `harder.toml`, on 5a9ea44 | 25 | 3 | 0 | 1 of 2 |
| the next 15, on f6cbd36 | 11 | 2 | 2 | 0 of 1 |
| ten more, on b46092c | 8 | 2 | 0 | |

The last two unsure ones were an untrusted certificate, which now names its service with a hedge, and a balancer that shares
its name with a sidecar.

The last live run of all of `harder.toml`, on 3ba4bf4, gave 39 right (5 hedged), 3 unsure and 1 wrong. Unsure were `fraud-frozen`
and two that share the name `haproxy`. Wrong was `web-loss`, whose recording now gives a hedge.

## What was wrong on the way

- **Any new error explained any failure.** Three routine `CLIENT` errors, on a new Redis connection, were taken for a batch
  that had failed 95 requests. A lead now weighs what it explains, and a batch needs eight calls that nearly nobody got past.
- **A lock is filed where it began.** Its eight queries start in the onset's step, which is otherwise calm. And k huge
  values among many give only √k deviations, so a pool of under 16 could never pass. Leads now look back to the last calm
  step, and a stall is judged against the usual spread alone.
- **Slower calls mean a full pool** was a wrong guess in one direction. Express, stopped for 4 s at a time, then sent bursts
  that made `orders` 15 times slower, and `orders` was named with confidence. What tells them apart is that bursts slow
  most callees a little (1.4 to 3.3 times), and a slow callee only itself. Below 20 times, with one callee, it hedges.
  That first hedged on `production`'s storm too (10 times), until a second slow caller was allowed to confirm it.
- **Packet loss into Express named Redis,** whose replies queue behind those that it must send again. Asking for a second
  slower callee before hedging still left it wrong in one live run of two. It now hedges whenever a few calls of one caller
  alone are slow, and is still not right: records show no retransmissions.
- **Calls that stop are ambiguous.** A service that fails before its first call looks just like one whose only callee has
  vanished. Naming the callee would have been wrong on `orders-all-errors`. It takes a refusal, a dropped connection, or the
  callee's health checks or other callers stopping too. Otherwise the caller is named, with a hedge.
- **Calls were missed only against requests that had ended.** In one live run of `database-killed` of five, the catalog was
  named with confidence. The likely cause: its requests were all still waiting for a connection, so no calls seemed to be
  missing. Recordings hide this, since there every request has a record. After a refusal, calls are now missed by time too.
- **A short outage drowned in the calls after it.** pgbouncer was down for 7 s, and its 24 refusals were under 5% of the
  queries of those steps, so `orders` was named for its backlog, with confidence. Refusals that the callee's host confirms
  now explain waiting whatever their share, and any other new failures below a slow service are a doubt.
- **Hidden answers by 8 bytes** could not tell an HTTP/2 error of 61 bytes from a success of 60. Short ones are now kept to the byte.
- **A tenth of the average request** was too low a bar. It accused `orders` when traffic grew 2.5 times, and on a machine
  with a load average of 240 it accused someone in 11 of 38 healthy stretches. Such a mild slowdown must now stand alone for
  40 s. Two stretches are left, in which Express really was starved. Shorter ones are only mentioned.

## Slowness, span for span

The old comparison divided each place's time by all requests, against a fixed baseline. So a shift in traffic was a
slowdown, a long poll hid or invented one, and a spell became invisible once the baseline held one. Now each place's usual
time is found from its own quicker steps. `shop` for 240 s with an incident from 180 s, seeds 121 to 125, in periods of 10
to 120 s; and calm runs of `shop` and `production --scale 0.02 --load 0.03` in periods of 10, 30 and 60 s:

| | false alarms of 147 | ledger 2× slower, of 20 | ledger 4× | fraud 5× | stock fails 5% |
| --- | --- | --- | --- | --- | --- |
| `5aeb9ab` | 3 | 6 | 15 | 15 | 20 |
| now | 0 | 15 | 20 | 20 | 20 |

## Cost

- **The seal** scans each trace for trouble, at most 10 ns a span by `perf` on `marrowgate`; only troubled traces are walked.
  First failures scored the same as before, to the digit, on `incident`, `marrowgate`, `shop` and `tiny` (seeds 111 to 114).
- **Roll-ups** still take one look-up for a span that went well: 12 to 14 ns a span before and after, in the best of six
  runs each on a machine too busy to show a smaller difference. Troubles and sizes are extra cells only where they occur.
- **An overview** reads up to 24 steps of operations instead of two sums. On a file of 380 services it went from 0.12 to
  0.3 s. The view of a failed trace does the same work. Neither has been measured at the peak.

## Not done

A batch's other members still name their own request as the first failure, since that must be a span of their trace. Naming
the call would mean holding them until it is assembled, and a reference across traces.
