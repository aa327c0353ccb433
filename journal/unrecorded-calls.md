# Requests whose calls were never recorded

**Problem.** An agent misses a process's client records for 8 s and counts no loss. The callers' traces of the first second were sealed as complete,
since a request with no call is ready at once and its callee is found to have no caller only a second later. Our test had excused the first 1.5 s.

A script removed the client records of three random instances of a one-cell `marrowgate` for 8 s each, in some runs renaming the instance at that
moment. That showed the fault to be wider: requests that straddled either end of the outage lost only some calls, and were complete too.

## Options

- *Hold every request with no call until its callees could have reported.* Every leaf and cache hit would delay its trace by 2 s, or 5 with one late agent. Not built.
- *Hold one whose method nearly always makes calls.* That misses optional calls and partial losses, and holds each request that the matcher left bare by mistake. Not built.
- *Judge a run of bare requests from fragments alone.* The end of each step holds only the quick requests, so a healthy cache looks like an outage. Not built.
- **Let the linker say when each process last began a call,** open calls included, and add up the surprise of the requests since (`176b26b`).
  One call by any request resets it, so a busy healthy process is hardly ever held.

Surprise only makes requests wait, since a circuit breaker looks the same. The verdict comes from callees with no caller. A node sees only its share of
those, too few at low rates, so nodes now tell each other.

| damaged traces called complete, one choice of victims | before | after | other traces marked |
| --- | --- | --- | --- |
| `reconstruct --live`, prompt agents | 97 of 1,214 | 0 | 18 of 14,227 |
| the same, agents up to 5 s late | 52 of 1,441 | 0 | 17 of 15,590 |
| three nodes, prompt agents | 82 of 1,214 | 0 | 19 of 14,254 |
| three nodes, late agents | 51 of 1,442 | 0, and 1 in a second run | 20 of 15,561 |

The first two rows are from the first version, with a threshold of 6 nats. With no outage that moved the 99.9th percentile of the time to assemble from
1.48 to 1.89 s. At 8 nats the mean, 99th and 99.9th percentiles are as they were, with prompt agents and late ones.

## What cannot be known

**Calls to a peer with no agent** leave no callee. Their absence still shows if requests go on lasting as long as before, so that is a second verdict. It did
nothing for `marrowgate`'s ledger, whose queries take a tenth of a request's time: 86 to 139 traces a run stayed complete. Its records in the outage are those of a
process whose cache has warmed. Only the agent could tell, from a gap in a connection's sequence numbers.

**Optional calls.** The auth service calls on 40% of requests. One to four damaged traces passed in the first 0.1 s, against 19 before, while a run of cache hits was still
likely. Its true cache hits during the outage are marked as well, 1,268 traces against 1,234 before, since nothing tells them from the rest.

**A new process** that has made no call is either a leaf or an outage. It is held unless sampled joins show that its service calls no monitored host, so
the first seconds of a leaf service that the cluster has never seen are late by the same wait.

## One lost call is not an outage

On `production` (seed 22, 30 s, a fiftieth of its size) 1.5% of requests said `calls_missing`, nearly all for one host in the first 5 s. It had lost one call, and every held request of every new process there
within 2 s was marked for it. One or two missing calls now mark only the held requests that were open when they began. A run of three still marks all around it.

`parent_not_found` was checked too, and is true: of 381 and 3,834 such calls on `marrowgate` and `production`, all and 98.6% had a parent.
