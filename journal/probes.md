# Socket events beside packets

## The problem

From packets alone, Express, FastAPI and Go with 500 users on one core got 0.1 to 1.9% of links. A packet's time says little of when a
process took it up. Owners were guessed too: of 400 brief connections, 124 to 189 had their true process. And what sent no packet was unseen.

## Choices

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| Bytes | From packets. Probes copy only what has no packet | Copying all in the probe would mean a second path for every protocol, and files and old kernels need packets anyway |
| Hooks | Tracepoints | A locked-down kernel refuses fentry |
| The join | Sequence numbers | Addresses differ between a socket and the wire behind translation |
| Pollers | Kept, only for hosts without probes | |
| Copies behind translation | One connection, with aliases | A connection for each copy, of which one spoke, lost outcomes whenever the directions differed |
| Go's ancestry | A uprobe where `newproc` queues a goroutine | `g.parentGoid` costs nothing, but is absent before 1.21, and misses a maker that uses no socket |
| Offsets | Go's from its reflection data, Python's thread from a search of its state | Tables of versions. One is left, for `context` |
| The ring | 8 MiB, and bytes give way to events | With 16 MiB and larger notes, a flood of Redis calls took the agent to 270 MiB. It is now 212 to 226, and 181 without probes |

## An event loop's rule

The plain rule, "a write is for the last read", got 100% on Express with `http`. On the shop's Express it gave nearly nothing: node-redis and grpc-js
write a whole round's calls at its end, and one read brings many requests' replies. So outputs are dealt out in order among the inputs,
by the forward-backward algorithm over each situation's learned count of outputs.

These are replays of two recordings of 30 s on a starved machine, from a cold start, before the proof. Each is the share of calls
that got their request, and then a wrong one.

| Change | 130 visits a second | 230 |
| --- | --- | --- |
| Dealing out | 43%, 3.6% | |
| A read of an `eventfd` ends the last read (simulated in the replay), and timers' share is capped | 48%, 0.02% | 96%, 0.05% |
| A prior of 0.05 occasions, not 0.45, alone | 49%, 0.01% | 97%, 0.1% |
| Doubtful occasions erode a habit's memory (at 0.3 of today's rate), alone | 72%, 0.05% | 97%, 0.05% |
| Both, at today's rate | 91%, 0.1% | 97%, 0.1% |

The wrong links were connects that followed a DNS look-up in another thread. My first guess for the missing ones, that timers took them all,
was wrong. Plain EM stalls when every round has many inputs, since each update mostly repeats the prior. What is still missing is
the first 6 s, and fan-outs that wait for look-ups while a pool grows.

## The proof

A rule is tested at each response. Demanding 20 passes first failed on Starlette with httpx, which was written after the rules: its first responses took 30 s,
and 17% of calls had a parent. Rules that follow tasks or threads now begin on trust. An order of reads proves nothing by itself, so that rule does not.

Trust had a cost. On aiohttp the rule for uvicorn seldom names any work, so it was seldom tested, stayed on trust, and overruled the rule that did hold: 0.12% of calls were wrong.
A rule on trust now gives way to one that has passed.

Two other mistakes showed only live. Go 1.26 has a second structure with a `stackguard0`. And a socket was forgotten as its packets closed it, 5 ms before its last events were
replayed, which cost 2% of responses their thread.

## Node's queues

In a full `http.Agent`, a freed connection sends another request's call, so the last read is wrong for nearly every call: 35% of links, 1 to 2% surely wrong.
Node numbers every callback as it is scheduled, hooks or not, and keeps the counter, the running number and its trigger in one array. A queued call runs under the number that it
was given as it was queued. So each event carries all three, and the counter at each read dates any number.

| Change | Case | Links right |
| --- | --- | --- |
| Dating by numbers, with a uprobe where timers begin | Express, 50 connections for 500 users | 100%, from 13% without probes |
| | Koa with undici 7.30, written after the rules | 6%, from 1% |
| A uprobe where immediates begin, too | The same | 100% |

That undici defers every write by `setImmediate`, so the plain rule saw nothing. A number is not dated while a request is being handled, since its connection's parser has an old one;
the second uprobe says when that has ended. The array is found from the timer's own address, since a search of the heap would depend on the allocator.

A promise has no number, and a timer's is gone by the time its promise's continuation runs. I found no native function that runs in between. So `await sleep()` is still not followed.

`pg` and undici's `Pool` keep plain queues. There a hand-over looks just like a request's own next call. Responses refuted the rule only after every request in flight had been mixed up: 3.1% of calls
were wrong, and 12% of sure links. Now hand-overs have their own proof for each port, and three inputs that lack their usual call end it at once. That gave 0.3% wrong, and 74% of links in place of 50%.
Counting through the queue was weighed and not built: a transaction's next statement and a waiter's first look alike, and one slip shifts all later links.

On Netty and Tokio the last read is right about nine times in ten, and runs of 20 passes kept bringing it back. Credit can now fall below zero.

## Tokio, and Python's pools

On Tokio the task that serves a request makes no system call for its calls: it sends each to the connection's task. The last read got 34% of links when saturated.
Three uprobes follow that: on each `raw::poll`, on `wake_by_val` and on `bind_inner`. The first two are called through tables, so they are never inlined, and their arguments are the tasks' addresses.
The thread-local id of the running task would have spared the first, but its offset changes with the compiler, and a wake names no id.

| Axum and reqwest, on six threads | Right | Wrongly observed |
| --- | --- | --- |
| A connection writes for its last waker | 97.8% | 1.3% |
| The previous caller, which wakes it as it reads its body, does not displace the next; a first call with no waker is its maker's | 99.0% | 0.2% |

A `ThreadPoolExecutor` passes its items through `SimpleQueue`, which is in C, and Python never moves an object. So a uprobe on `put` and a return probe on `get` follow each item:
Flask with fan-outs went from 1% to 100%. They are placed only once a thread has called that neither reads nor answers requests. The first try got 32%. I suspected the return probes, but gunicorn's workers
call `epoll_wait` on a new connection, and I had taken any such thread for a loop. Asking such a thread for a proof
then hid a second fault, because the check mixed its shapes: a server with nothing but fan-outs could never earn one, and got 0 to 13%. Fan-outs now have a run of their own.

## Services that were written after the rules

Nine relays, on frameworks that no rule had met, each run once and saturated, before any change.

| Relay | Links right | What it showed |
| --- | --- | --- |
| Fastify with axios, Gin, fasthttp, Sanic, Quart, Jetty with Apache's client | 100% | |
| Tornado | 99.95% | |
| Django on waitress | 99.96%, but 32% observed; 59% in a later run | Each of 512 threads had to show by itself that it is handed its requests. Now the last that answered speaks for new ones |
| Koa with undici | 1% | See [Node's queues](#nodes-queues) |

So two of nine needed a change, and the next unseen library may too. Then all ran through a cluster, at both loads and on both versions: 31 of 34 runs had over 99%.
Two misses were Django's. The third was Koa at 87%: failures from before the uprobes were in place had left two routes deep in debt, which is now forgiven. Each was run again, once or twice, and had 99.98% or more.

## Worse runs

- Go once got 75% through a cluster, with no wrong link, while eight other agents were being started and killed. My guess is that its uprobes came after the warm-up, which now waits for the rule. They have since moved to multi-links.
- Go's pools once got 97.3% though every call was observed rightly, before the matcher stopped counting a guessed read time against a rule.
- The bugs' three scripts for a NodePort, an ingress and a Unix hop were run with and without probes. In one round, at a load average of 220, three of six failed with about a third of the calls or more absent, and two could not judge. I did not find out whether the cluster was only behind. The other rounds passed.
- The shop's "timing alone" kept the observed parents, and so showed 99.9% for a starved Express. It is 12.6%.

## The whole matrix

`others.sh` ran whole, in 54 runs, and two failed. The first runtimes' 22 runs through a cluster were added to it later: all gave 99.99% or more, as Fastify's pool then did through a cluster.

| Failure | Cause | Change | Afterwards |
| --- | --- | --- | --- |
| Fastify with a full agent, 98.9% | While the queue was short, missing calls ended the trust in a request's own next call on its connection | A port whose queued calls are dated by Node's numbers keeps its trust. Responses still test it | 100% twice; undici's and `pg`'s pools as before |
| Netty with a slow callee, 83% against 94% without probes | Some replies are read by their request's own loop. Those passes proved the last read, and 3% of calls observed, a third wrongly, misled the matcher | A pass on a route that is in debt counts only for that route | None observed. [One point is still missing](#not-solved) |

**DNS queries** were known by their port alone, so of two that drew the same one, the first took the second's request. At least 13 of 18 runs of 400 queries had a wrong or missing link. With the nearest event of that port, none of 18 had.

**The kill test** had once found uprobes for only 8 of 100 agents, which was put down to load. So 28 further agents now wait for their uprobes. One of those then waited 90 s in vain,
and 1,344 more kills did not repeat that. But every check builds the shared relays anew, and the test took a program whose file had been replaced for one without uprobes.
Replacing the file by hand gives the same failure. That it happened in those two runs is likely, and not shown.

**grpcio as a server** gave 191 wrong links among about 4,500 calls in the shop. Another thread sometimes writes a worker's response, so the worker's chain ran on into its next request.
For 10 s after such a response, each call now begins a chain of its own. One run then had no wrong link in 5,951. The price is that only a request's last call is observed there.

**A starved agent** took 293 MiB under deep pipelines. I was asked whether the search for TLS libraries did it, but no TLS was in use. With the shipping thread starved on purpose it was 297 MiB, as three full reports
were held at once. With two at most, of half the size, it was 218 to 251 MiB in the `dev` build. The rest was huge pages: the allocator asks for them, and up to 50 MiB were resident and partly used.
With them off, the same build peaked at 187 and 193 MiB in place of 231.

## What no observer can tell

| One truth | The other | The same evidence |
| --- | --- | --- |
| A client wants no answer to a large request, pauses, and closes | It waits for the answer, and gives up | A write, a pause, and a close with bytes unsent. An event loop makes no other call. It counts as given up |
| A Redis client's timer rejects its promise, and it later drops the reply | It waits for the reply | A write, a pause and a read, on a connection that stays open. The call takes the reply's outcome, and outlives its request if that has responded |

## Not solved

- **`others.sh` failed 9 cases on `079c3e04`,** in its one run, at a load average of about 90. None was run again.
  Netty's sure links were mostly wrong when paced: 2.4% of all calls surely wrong against 4.0% sure in chains, and all of the 1.1% in fan-outs. In saturated chains it was 0.5 of 3.3%. Paced chains got 43% right, and 46% without probes, where both once got 90%.
  Saturated, Django got 72 and 43%, Tokio 83%, Tornado 92%, and Sanic 98 and 93%, with at most 0.25% surely wrong. Nine cases ran side by side and all saturated relays share one core, which may be why. That is a guess.
- **grpcio as an asyncio client straddles the flag's line.** In nine runs it got 88 to 96%. The one under 90% was not flagged, which failed `.ci/checks/probes`. On five others the mean confidence was within 2 points of the truth.
- **The cost to a service** [misses its aims](probe-cost.md).
- **Netty with a slow callee** got 93.7% against 94.5% without probes. That is [mended in the flow](matcher-ratings.md#threads-of-connections), but not in the search.
- **A plain queue in Node,** as in `pg` and undici's `Pool`, and **a call between two awaited timers.** Only the chains that begin at a request or end in a response are observed.
- **Java's pools, its `HttpClient` and Netty.** Work moves through queues in compiled code, where no uprobe can go, and objects move. A busy thread is not woken, so futexes show only the idle case.
- **Tokio** when stripped, with HTTP/2, or with a channel that many requests share.
- **A pool's thread that is idle when the probes come** misses its next item, since it is already inside `get`. That took a mixed run of 4 s to 98.6%. The run of fan-outs alone uses every thread in its warm-up.
- **grpcio's own threads** write some of an asyncio client's calls.
- **Without probes,** a call whose owner was not found is taken for a Unix hop's only on a quiet host. The calls behind such a hop still count as requests of their own.
