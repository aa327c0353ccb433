# Taking back the proof that a connection leads to no agent

## The problem

A connection whose call met nobody, while all hosts vouched for its time, is *proven*: its later calls wait for nobody. An [independent check](promise-check-0.3.md#finds) gave a host with kept connections through a NAT an agent, and killed it.
A third of the requests that then lacked their callers were complete.

The first mend (`79ad7ee2`) had a join take its connection's proof back on every worker. A scene with an agent that missed its first calls and reported for 1.5 s still left 81 damaged traces complete.
The guess was that late proofs overrode the retraction. They can, but a review and a generator found more:

| Hole | Why |
| --- | --- |
| The join comes too late | A first join through a NAT waits until every host has reported a second past it. The dead agent holds that up for 3.6 s, and proven calls pass meanwhile |
| Other connections keep their proofs | They had no call while the agent reported |
| A worker that hears the retraction does not know who is behind the address | It proves the connection again, for all |
| A proof comes after the join | A first proof waits for the latest agent, and a join through a virtual IP for nobody |
| A worker is new or was away, or the sender is lost | A retraction was told once |
| Joins through a virtual IP with a known backend took a short cut past the check, and a backlog's lessons are thinned | By reading |
| A newcomer that stops in good order was at once no newcomer | News of its stop can outrun its only join |

## Options

| Option | Result |
| --- | --- |
| A time on each connection's retraction | Not built. It mends only the late proof |
| No proof holds beside a silent host that was met behind the address | Not built. One dead replica would mark all calls to the replicas with no agent, for an hour |
| Old connections wait for each new host for its first 10 s | Not built. It is a threshold, an agent can miss calls for longer, and a fleet with churn would always wait |
| **Tell all workers when a host is met behind an address with proofs. No earlier proof of that address holds against it** | Taken. A call on such a proof waits for that host alone, and is marked if that has a hole. Otherwise it proves its connection again |

A likely partner is enough for a retraction, since a wrong one costs only a wait. Only a join teaches the route.

## Measured

`tests/assemble/new_agents.rs` draws the direction, 1 to 70 connections of three kinds, how long the agent misses and reports, its lateness and its end, up to six workers, and their troubles.

| Build | Scenes of 1,000 with a damaged trace that is complete |
| --- | --- |
| `79ad7ee2` | 309 |
| Now | 0 |
| Without telling other workers | 181 |
| Without retractions for likely partners | 89 |
| Without telling each new view | 74 |
| Without waiting for a stopped newcomer | 0; 1 of 1,200 once messages could take 300 ms |

The late proof and the first meeting on another connection were too rare in those, and have scripted scenes that fail without their rules.
One rule rests on reading alone: a call that waited for nobody does not make its proof newer, or a worker that hears a retraction late could outdate it.

`measure` on `marrowgate` and `production` (`--scale 0.04 --seconds 30 --members 6 --shards 4 --seed 911`) prints the same shares and times to final as before, and the same bytes within 0.1 a span.
The check's live script had 0 of 67 and 0 of 64 complete.

## What is left

An agent that misses a call without noticing vouches that it made none, so that call proves its connection. Until a later call of that host is reported, the cluster has the input of a connection to a host with no agent.
The generator excuses those calls. It also excuses an agent that ends with no join at all, which is WB8.
And where an agent misses calls, it excuses all of a scene whose only joins meet a change of view, since the workers can then forget one side before the other comes.
