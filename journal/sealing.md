# When to stop waiting

Agents may be 5 s late, yet traces should be final in 3 s when they are not. Every trace has a root whose caller never
comes, and most have a database that never answers. So waiting out the deadline gives 8.7 s for everything, and not
waiting splits each trace that touches a late agent.

## Who could hold the other side

The owner of a call's `seq` lets a span go early only if it knows who could hold the other side, and all of them have
reported past it. Each node learns that from the share of calls that it sees, with no exchange.

- *Asking only whether a monitored host has the address* fails for virtual IPs and for a host whose late agent has not
  been heard yet. Both look like a database. So an address counts as agentless only after two calls to it have waited out
  the deadline. The price is that a cold node's first 7 s are slow.
- *Learning each caller's address* never ends for a public service. After eight different strangers, new ones are let
  go at once and are not stored. The stub stays for 7 s, so a caller that does turn up gets `caused_by` and teaches the route.
- *Giving up on a virtual IP once its known backends have reported* would cut the traces of each new backend for its first
  5 s. It is done only where more than one call in twenty has no callee anyway. Elsewhere a lost record waits 7.2 s.
- *Believing a young route's misses at once* cut traces behind a NAT or virtual IP with some unmonitored replicas: the route
  knew that calls often miss before it knew any host to wait for, so a span was let go 0.2 s before its other side came, in a
  trace called complete. Such a route now waits 1 s. Three fault seeds rose from 96.0, 98.2 and 98.3% whole to 100, 100 and
  99.3%. With 2 s, traces missed the 3 s goal.
- *A deadline from the root's end* needs a message to hurry the whole tree. Each span uses its own fragment's end, which
  is never later and covers the same 5 s.

On `marrowgate` with prompt agents, p99 to final is 2.4 s, of which about 2 s is shipping, linking and publishing. With
30% of hosts unmonitored and one dead it is 2.6 s for the complete traces.

## Callees that outlast a view

A caller that gives up is sealed at once, and its stub stays so that the callee can name it. A new view dropped those stubs. A second
checker found 29 to 1,455 of `incident`'s 27,259 such callees marked `caller_missing`, and up to 908 traces falsely marked `calls_missing` for them.

- *Carrying the stubs into the new view* was argued and not built. It loses a dead node's share. It also misses the pairs that had met
  already, whose stubs are gone though the callee's trace may wait seconds more. And an answered stub may belong to a trace that was never committed.
- *The host's owner sends them* (kept). It knows from the receipts which calls are sealed, and its checkpoint carries them to the next owner.
  Only calls that failed with no status are kept, so ordinary traffic pays one test of a flag for each span.

In eight more runs of the checker no callee lost its `caused_by`. Every checkpoint holds the whole list, so it is bounded at 30 s and 10,000 calls. Keeping all calls would also link the callees of agents that are
past the deadline, and would copy every call into ten checkpoints.

## What a lossy batch means

An agent knows that it lost something in 250 ms, but not what. A lost request shows as a missing callee. A lost call leaves
its parent looking whole. Measured with true links on `marrowgate`, where each host loses 10 ms every 5 minutes:

| mark a request that overlaps the batch | commit | whole traces marked, seed 1 | damaged traces missed |
| --- | --- | --- | --- |
| always | `99585a3` | 1.3% | not measured |
| if it has fewer calls than the 95th percentile of sealed traces | `333ee09` | 0.45% | 0 of 67 |
| if more calls are twice as common as this many, learned as fragments arrive | not kept | 0.06% | 6 of 69 |
| **if more calls are a third as common** | `f8c932c` | 0.19% | 0 of 69 |

The percentile looked good and was not. It learned from sealed traces, so it knew nothing for the first 8 s (1.2% marked
in an 11 s run), and a live cluster with the real matcher marked 1.8%. On nine new seeds the last rule marked 0 to 0.85%
and missed 7 of 395. An agent that reported when it lost data, and not only that it did, would narrow this further.

## Clocks

Averaging each host against its neighbours converges slowly between groups that seldom call each other, and one host an
hour off drags the rest. A spanning tree of the tightest samples has neither problem, but one stepped host in the middle
moves its whole subtree. So samples that contradict the current picture are set aside until one host has most of them.
Both were argued, and only the tree was built. Offsets then agree within 1 ms where the agents' own anchors are 5 ms wrong.

A stale offset on the *root's* host drags every other fragment along to fit. Sealing therefore moves a trace back to
where most of its fragments' clocks put it.

## The first failure

With true links the first version named the right call in 93.3% of `incident`'s failed requests. The misses were loops:
looking for the first attempt, it walked back past a success into an earlier round. Stopping at a success gave 100%.
What remains of the error with real links comes from the links.

## Asking the callee about a lossy batch

By then `agent_dropped` was the only miss on a calm day, and took a third of the 1% that the worst day may lose. Of the marked requests on `production`
(seed 905, 40 s), 7% were in a trace that had lost a record, and 99% had made only calls to monitored hosts, or none.

| option | result |
| --- | --- |
| Excuse a request that waited on one call all through the batch | 7% of the marks on `production`, and one true one among them. Not built |
| Find the loss as a gap among the host's spans | A loss of 10 ms is hardly longer than a busy host's longest chance gap, and a scattered loss leaves none. Not built |
| Let the agent cut its batch around the loss | The simulated agent knows the time. The real one learns of lost bytes only with each connection's next packet, so the gain would be the simulator's. Not built |
| **Hold the request, and mark it only if a callee with no caller began from its address while it was open** | Below |

| whole requests marked, 114,000 of each, agents up to 5 s late, seed 911 | before | after |
| --- | --- | --- |
| `marrowgate` | 603 | 244 |
| `production` | 453 | 278 |
| damaged traces called complete, of 77 and 65 | 3, 1 | 3, 1 |

It applies only where 32 sampled requests in a row, of the method or of its service, made nothing but calls that would show, and none ever made another. So it does little in a seat's first seconds.
I guessed that most of the rest had met their deadline before late agents could clear them. Holding them 0.7 s longer changed nothing, and prompt agents give the same count. Most of them are
held and then marked, so they were open at the very moment of a lost call. On separate machines the share fell from 0.25-0.3% to 0.14-0.17%.
