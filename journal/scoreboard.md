# The scoreboard

## The problem

The shop of `5aeb9ab` was written beside the tracer: bare `http` servers, one process each, two faults. It gave 98% of
links and named both faults. A trial on common frameworks with default settings named the right service in 5 of 17
incidents, and in 4 the second time. With HTTPS at the edge it said that none of 3,120 requests had failed while 809 had.
Express got 90.4% of its links at 22 requests at once and 88% at 515; Node's cluster mode got 0 of 71,496, and uvicorn's
workers 11 to 19%. So our own example could not show our faults. It also could not judge a tracer that compares values,
as each of its marks began with its parent's.

The new shop and its incidents were written without reading the code that assigns blame, and before its rewrite.

## The starting point: `5aeb9ab`

One run, on a 32-core AMD EPYC virtual machine with a load average of 40 to 100 from other work, eight stacks at a time.

| | Right | Unsure | Wrong |
| --- | --- | --- | --- |
| 32 incidents | 8 | 2 | **22** |
| The same, asked about the default period | 7 | 2 | 23 |
| 6 healthy runs | 4 | 0 | **2** |

| Grade | Incident: whom it named |
| --- | --- |
| Right | `table-lost`, `redis-refuses`, `web-burns-cpu`, `slow-behind-sidecar`, `retries-beside-a-failure`, `slow-among-long-polls`, `agents-restarted`, `silent-agent` |
| Unsure | `catalog-errors`, `orders-backlog`: `gunicorn`, which is the name of both |
| Wrong, a dead or hung callee | `pricing-killed`, `redis-killed`, `catalog-killed`, `database-killed`, `pricing-hung`, `pgbouncer-hung`, `bank-cut-off`: web. `inventories-killed`, `search-killed`: `haproxy` |
| Wrong, waiting | `slow-database`, `unwatched-database`: `gunicorn`. `table-locked`, `one-slow-instance`: web |
| Wrong, behind TLS | `bank-errors`, `bank-slow`, `payments-errors`, `errors-behind-http2`, `slow-behind-http2`: checkout |
| Wrong, an all-clear | `https-edge` with 28% of requests failing, `http2-edge` with 23% |
| Wrong, other | `web-errors`: pricing, for its routine `NOT_FOUND`. `orders-errors-in-cluster-mode`: web |
| Wrong, healthy | `healthy-streams`: web, for streams that customers left. `healthy-restarts`: the bank, for 3 ms |

Links and exact trees in percent, on the live cluster. That agent gives no evidence but timing.

| Service | `calm`, 17 at once | `workers`, 16 | `busy`, 503 |
| --- | --- | --- | --- |
| edge; its trees are whole traces | 99.9, 11.8 | 100, 9.1 | 100, 39.0 |
| **web** | **20.2**, 3.7 | **0**, 0 | **89.9**, 39.3 |
| search | 99.7, 87.3 | 99.9, 91.3 | 99.6, 35.7 |
| catalog | 95.7, 94.7 | 97.5, 96.9 | 73.9, 65.2 |
| pricing | 93.3, 92.9 | 96.2, 96.0 | 79.9, 75.7 |
| orders | 98.0, 93.2 | 100, 100 | 96.0, 90.5 |
| checkout | 34.4, 29.4 | 63.6, 61.6 | 37.8, 34.5 |
| lb, sidecar, payments, pgbouncer: the worst | 99.7 | 99.0 | 99.6 |

That `busy` run barely held 500, so inventory's delay went from 1.9 to 2.15 s and the time before scoring from 27 to 18 s. On
the final workload `5aeb9ab` gave web **53.0%** at 540 at once, and 1.3% of its trees. We have not separated the longer delay,
the shorter start and the machine's load as causes. Each score now says how long web waited for a core: from 28% to 312% of
the time that it ran, on this machine.

We took web's 20% for a fault of the new truth, and it is not. `reqpath score` gives the same figure as the shop's scorer on
the same traces (56.5% and 56.0% offline, over nearly the same seconds), and each of web's calls starts inside its true
parent. The matcher runs at 85%, falls to 9% in seconds 15 to 20, and takes 20 s more to reach 93%, while web's mean
latency stays between 100 and 150 ms. It does rate those links low. At 60 requests a second, web gets 94.7%.

## What each change gained

Live, with a new seed each time, on the same busy machine.

| Build | Right | Unsure | Wrong | Healthy runs that accused someone |
| --- | --- | --- | --- | --- |
| `5aeb9ab` | 8 | 2 | 22 | 2 |
| `1e3ba78`: the agent tells workers, apps and broken calls apart | 13 | 0 | 19 | 1 |
| `76df1ac`: one model of blame, three runs | 32, 32, 30 | 0, 0, 1 | 0 | 0 |

The model's author had recordings of these incidents, so the last row says nothing about unseen ones. Its last two runs
went side by side at a load average of up to 240. In the third, `web-burns-cpu` was unsure and named the catalog, and
`slow-behind-sidecar` was void, since customers already waited 109 ms before the onset instead of 30.

The old shop's check in CI demanded 90% of links at 500 requests at once from a bare Node.js server. Its successor, `busy`,
only reports, because Express gets 53 to 68%, and 6% in a run that other work pushed to 952 at once. It should fail the check
again as soon as the matcher passes it.

## Choices

**Marks.** Each call has 128 new random bits, and the tie to its request is only in the caller's log.

| Option | Why not |
| --- | --- |
| The parent's mark and a counter, as before | Gives the answer to an agent that compares values |
| The same, blanked before the agent reads it | Works on files, but not with live agents |
| A mark in each SQL statement | pgbouncer passes it on, so its requests and calls would share it |
| No marks: log each connection's holder | Cannot split pipelined Redis or gRPC. It is used for SQL |

The measure of shared values counts marks as values, so a leak would show as 100%. It gives 0% for the catalog.
The agent, which knows nothing of this measure, put `shares` on 85.5% of web's calls, 32% of checkout's and none of the catalog's.
The handlers pass on no more ids than the trial's did:

| | In the request: trial, shop | Or in an earlier reply: trial, shop |
| --- | --- | --- |
| nginx, HAProxy, pgbouncer, grpcio | 100%, 100% | 100%, 100% |
| Express | 58%, 43% | 90%, 86% |
| FastAPI | 43%, 33% | 43%, 33% |
| Fastify | 33%, 33% | 100%, 100% |
| Flask, synchronous workers | 9%, 8% | 100%, 100% |
| Flask, threads | 0%, 0% | 0%, 0% |

The trial's threaded Flask sent ids as binary parameters, which were not searched. Ours sends a different number, so that
an agent that does search them gains nothing.

**Turns under TLS** were first counted on each connection, so one false turn spoiled all later ones. Now the server logs
a time, and the span that began last before it gets the mark. At first a later mark overwrote an earlier one, and 4 of
1,602 of checkout's calls began before their parents. The cause was the agent running the first two calls of a connection
together. The first mark now stays, and the second call counts as missed.

**Names are not given to the agent.** The judge learns which hosts go by each name from the spans, so it needs no change
when default names do. A name that two services share is unsure at best, since the reader would not know whom to page.

**A hedged headline that names the culprit is right,** and one that names another is unsure. A tracer that always hedged
could never be wrong in an incident, so the summary counts the hedged ones, and any accusation in a healthy run is wrong.

**The question is asked while the incident goes on,** about the time since its onset, as the last requests are then not
final and hung ones are still open. The onset is not aligned to the 10 s of the rollups. Since a person does not know the
onset, the default period is judged beside it.

**Customers check each run.** The first `healthy-retries` was void: 6% of visits failed, because HAProxy does not repeat
a POST whose body came in a later packet. Without that check a true accusation would have been graded wrong.

**One stack for each incident,** not several incidents in turn, since a matcher that one incident has spoiled would
carry that into the next. Starting costs under 10 s. A run costs 23 CPU seconds with its recording, and the 38 took
5 min 48 s on eight at a time. The small services moved from Java to Go, which starts at once and has HTTP/2 in TLS built in.

**Records come from a second agent,** because exported traces leave `shares` out. Judging all 38 again takes 8 s on six
cores, and gave the live grade in 35. The three others were `healthy-restarts`, `silent-agent` and `one-slow-instance`.
Records do not show that an agent has stopped, so only live runs count.

**Left out:** network delay and loss, as our kernel has no `netem` (a `shell` step can add it where there is one), queues,
MySQL, address translation, and skewed clocks.
