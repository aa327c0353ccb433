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

A live run of all of `harder.toml`, on 3ba4bf4, gave 39 right (5 hedged), 3 unsure and 1 wrong. Unsure were `fraud-frozen`
and two that share the name `haproxy`. Wrong was `web-loss`, whose recording now gives a hedge. On 7ff9916 it gave 41 right
(6 hedged) and 2 unsure, `web-loss` and `fraud-frozen`. Asked about the default period, `rare-errors` got an all-clear.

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

In a profile of one node of six on separate machines (`marrowgate` at half load, 15.8 µs a span in all), the walk, the critical
path and the roll-ups with their pages took 0.9% of the CPU, or 0.14 µs a span. A quarter of that is the first touch of each span.

## Calls that serve several requests

When one call served a batch and failed, the headline was right, but four in five of the failed traces said `own_error`.

| Where to notice it | |
| --- | --- |
| At the seal, from a memory of failed calls | Dropped on paper. Members have no call to wait for, so they are sealed first, and perhaps on other nodes |
| Put the call in each member's trace | Every span is in exactly one trace |
| At the process's home, from the fragments that have left the matcher | Built first. It found 951 of 1,367 members: the rest leave a step before the request that holds the call |
| **There, from the failed calls of the batches as they arrive** | 1,364 of 1,367. A call ends before its requests do, so it is always known in time |

A trace's `first_failure` must be one of its own spans, so a member has none, and `failed_with` names the call. A count of first
failures by service therefore has 333 in the callee and 3 in the caller, and leaves the members out.

One coincidence proves nothing: with 100 failed calls a second, a tenth of all own errors come within 1 ms of one. So the lag is
weighed by the rate of failed calls, and a method must earn the verdict over several failures. On five simulated workloads with 11,743
failed requests it was given 8 times, each to a request whose true cause was not in its trace. First failures scored the same.

| First failure's call right, `reconstruct --live` | `tiny` | `shop` | `production` | `marrowgate` | `incident` |
| --- | --- | --- | --- | --- | --- |
| `5aeb9ab` | 100% | 100% | 100% | 95.8% | 71.3% |
| now | 100% | 100% | 100% | 95.3% | 71.2% |

Seeds 711 to 715. The traces that differ lack their true cause, so the difference is in the links and not in the walk.

## A starved machine

Busy loops were started beside a healthy shop on two cores. Every process waits for a core, and the busiest collapses first.

| Loops | Customers | Before | Now |
| --- | --- | --- | --- |
| 1 | 110 to 186 ms | web adds 53 ms, sure | no service is clearly at fault |
| 2 | 128 to 177 ms | nobody | nobody |
| 4 | 12% failed | web, sure | web, hedged: several others are slower too |
| 8 | 57% failed | a service, sure | orders, **sure** |

The sign is company: services that do not wait for the accused are slower too, by the square root of its factor or three times,
and add 15% as much. The square root alone missed the third row. Letting four companions do without the 15% did not mend the last
row, and hedged two true verdicts of 45, so it was taken out. Agents could report each host's wait for cores, which would be
proof, but not for virtual machines that share a host.

A second sign was added for the last row: bystanders, which are neither above nor below the accused, whose typical request takes twice as long.
It asks nothing of the time that they add, which a collapsed queue dwarfs. In 42 recorded incidents with one true culprit, at most one
bystander was that much slower, so three are needed. Callees cannot count: when Express burned CPU, its bursts made five of them 2 to 3.7 times slower.
The recordings of the table were gone by then, so whether it mends that row is not known. It does in a made-up collapse.

The same recordings showed all-clears for the default period while requests had been 65% slower for 20 s, since the whole period
diluted it. A spell that goes on is now measured against its own requests, and the bar for withholding the all-clear fell from 50% to 35%.

## Packet loss at a caller

With 8% of packets dropped on the way into Express, its Redis calls took 40 ms instead of 0.6 on average, and no longer at the
median. Redis served its three other callers as ever, and most of Express's other callees were 1.5 to 4.5 times slower. No time
showed in transit, since the tap sees a packet before the firewall drops it. That pattern now names the caller, with Redis as its rival.
That mended the recording. In one live run afterwards the headline still named Redis, with a hedge and Express as its rival.
A mark for retransmissions would make it sure. It was not built: any loss at all would cost a trace a second on every edge.

## Rare failures in a large fleet

On `marrowgate` at half its peak, with no incident, the table of failures gave about 220 to a service in which 15 or 28 had begun,
and lacked `auth`, which fails one request in 10,000 by itself. Its traces were right. A smaller file did not show it, so the cause is inferred:
eight failed calls could pass for batches, and on an edge with a million calls some are always slower, open or missing. Rare failures now need
commensurate failed calls. The two leaps to services that no seen call leads to could do the same, so they now need ten failures, and a proxy or an
address whose calls have changed.

That was not all. In runs on separate machines the overview still had only 1,482 of 1,673 failures in a place where they can have begun.
A cluster's data from 80 s of `marrowgate --scale 0.06` showed why, when asked with each build: a ledger's 17 own errors went to its database.

- Steady failures have no calm time, but the steps are split all the same. What passes for calm is a sliver at either end of the run, or a
  step that was lucky. No query failed in it, so none was expected, and three failed `INSERT`s, which callers had retried, were an excess.
- The count that was needed shrank with the edge's share of the calls, and the fleet has a database for each cell.
- Found by reading, and not seen: an edge with no calls in either time counted as one that had stopped.

| Gate for rare failures | Own errors moved to a database, in six periods | What else happened |
| --- | --- | --- |
| Commensurate calls alone | 17, 17, 14, 15, 8, 0 | |
| They must also have risen against the calm steps, in a test that takes both samples for chance | 0 in each | Where the callee's side of a call was missing, failures stayed at a service that only passes them on. One of 75 failures of `catalog-errors` stayed behind |
| **Risen against the edge's usual steps, or half of the failures of a service that no trace accuses** | 0 in each | About half of those with a missing side are followed again. One of 721 of `catalog-killed` stays behind |

Then `bench marrowgate --prompt-agents --timing-alone` on one node had 315 of 315 in a right place (`--scale 0.1`, 80 s, seed 421), and 960 of 960
(`--scale 0.12`, 210 s, seed 413). The 47 judged recordings of the shop kept their grades.
One run, during an upgrade, had also moved `auth`'s 221 own errors. That did not come
back in a small run with an upgrade, but every way from `auth` to a database now takes a sure rise.

## Too few failures to accuse anyone

With 2% of one service's answers failing for 20 s, about a dozen requests fail. A rise takes 15 to 20, because naming someone must be safe among
hundreds of services, and whatever named nobody was an all-clear. The two now have separate bars. Withholding the all-clear is one test on all
failures together, so two deviations will do, and a floor of 0.25% keeps a large fleet's noise out (`marrowgate` fails 0.04%). The price is that
a fleet that always fails 1% of its requests never gets an all-clear. A hedged name was the other choice, but in a healthy run that is a false accusation.
It was tried on made-up traffic of that shape, and not on the shop. The 12 healthy recordings kept their all-clears.

## First failures against `5aeb9ab`, on new seeds

One earlier seed of each workload was 0.1 to 0.2 points lower. These are three more, by `reconstruct --live`, as `5aeb9ab` and then the final build. `marrowgate` is one cell for 30 s, with its incident from second 10 to 25.

| input | seed | the service | the call |
| --- | --- | --- | --- |
| `incident` | 951, 952, 953 | 98.61, 98.53, 98.72; then 98.74, 98.61, 98.80 | 73.14, 71.77, 72.98; then 73.13, 72.01, 73.34 |
| `marrowgate` | the same | 99.69, 99.78, 99.33; then 99.69, 99.31, 99.60 | 96.39, 96.84, 95.91; then 96.96, 96.93, 96.35 |

The means are no worse. An overloaded cluster is: on [the worst day](worst-day.md) 1.2% of first failures and 12% of the overview's were in a service where they cannot have begun, against under 0.3% for `5aeb9ab`. That was not traced.
