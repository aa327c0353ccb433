# The journal

One file for each design decision: the problem, every option that was tried with its numbers, and the wrong guesses. An entry describes the code of its day;
the [manual](../docs/README.md) describes today's. [`bugs/`](bugs) has a file for each earlier bug, with its cause and what was tried.

**A decision is current unless its line here says otherwise,** or it stands under "Held back". Entries that only record runs or reviews are marked *record*.
Older entries use [former words](#former-words), and name releases by [their commits](../CHANGELOG.md).

## Start here

- [One catalog, immutable blobs, and views in place of rounds](architecture.md): **in part replaced,** its single view by [leases](seats.md)
- [The known bugs of `f070e7d`, and how each was closed](known-bugs.md): *record*
- [Changing the span once](span-facts.md)
- [The baseline](baseline.md): *record*

## Fixing what is known to be wrong

- [What the fixes since `1cf00ac1` cost](cost-of-the-mends.md): *record*
- [Feature level 4](fourth-level.md): **in part replaced,** its code for older programs by [level 5](fifth-level.md)
- [Feature level 5, and no code for older programs](fifth-level.md)
- [A consumer's order is no proof](consumers-order.md)
- [Hashing unknown words in names](hashed-words.md)
- [Loops that older verifiers accept](older-verifiers.md)
- [A blind spot is a chance, and not a loss](blind-spots.md)
- [An observed parent needs a proof that could have failed](calls-for-others.md)
- [A move changes no answer](moving-hosts.md)
- [A clock that is set as its host changes hands](clocks-at-hand-overs.md)
- [Reads warn by the losses that traces are marked by](one-list-of-losses.md)
- [Alibis for background work, and a process's record](track-record.md)
- [Sure only in the worst case](worst-case-ratings.md)
- [Second opinions, and what the search can spare](second-opinions.md)
- [Errors that leave no sign](errors-without-signs.md)
- [No sign is not no risk](first-signs.md)
- [What the agent has not proved](unproven-spans.md)
- [A CI whose verdicts do not depend on the machine](steady-ci.md)
- [Why whole runs of CI failed by chance](chance-failures.md)
- [Choosing a request's traces together](families.md)
- [A denial needs its whole scope](denials.md)
- [An unsure call that waits for a long request](unsure-calls.md)
- [Sure, over and all clear each need a proof](proofs.md)
- [Late looks](late-looks.md)
- [An incident remembers what it harmed](incident-memory.md)
- [The agent's and the verdicts' known bugs, checked whole](gate-checked.md): *record*
- [One budget of memory for requests](memory-budget.md)

## Agents and protocols

- [Reading SQL Server, Cassandra, Thrift and MQTT](enterprise-protocols.md)
- [Following hand-offs between threads in Java, .NET and Ruby](hand-offs.md)
- [Java and .NET in idioms that the rules had not met](new-idioms.md)
- [What the agent's fixes cost](agent-cost.md): *record*
- [Finding the process behind a connection](agent-owners.md)
- [Socket events beside packets](probes.md)
- [Probes before Linux 6.3, and an agent for old distributions](old-machines.md)
- [What probes cost](probe-cost.md)
- [Reading protocols as an observer](agent-parsers.md)
- [The agent's spool](agent-spool.md)
- [Workers, names, and calls that break](agent-workers.md)
- [Keeping people out of route names](route-names.md)
- [Comparing values on the host](shared-values.md)
- [The batch format](batch-format.md)
- [Reading record files](record-files.md)
- [Agents learn the cluster's level, and name their run, boot and last batch](agent-runs.md)
- [A fingerprint of every batch](fingerprints.md)
- [Finding the spans that are in traces already](suspects.md)
- [An agent's present goes ahead of its backlog](shipping-ahead.md)
- [Where the bytes between nodes go](bytes-between-nodes.md)
- [Copying blobs as changes](copying-changes.md)
- [A service's name comes only from a place that holds one](service-names.md)
- [Seven more protocols, and statements](more-protocols.md)
- [Following a request through a queue](queues.md)
- [What is not read claims nothing](unread-traffic.md)
- [Two truths that leave the agent the same evidence](two-truths-at-the-agent.md)
- [Reading inside TLS](inside-tls.md)

## Matching

- [Matching whole requests by belief propagation](matcher.md)
- [What each mechanism of the full matcher earns](matcher-ablation.md): *record*
- [Confidence where there is little signal](matcher-confidence.md)
- [Spending work only where links are in doubt](matcher-cost.md)
- [Linking Express by the time that it takes for each input](matcher-counting.md)
- [A second engine, and a contest between the two](matcher-flow.md)
- [Observed parents: keeping, auditing and cheaply linking them](matcher-observed.md)
- [What the flow has taken over from the search](matcher-ports.md)
- [Why the flow lost bursts, and what it took from the search](matcher-order.md)
- [Following a process that changes](matcher-deploys.md)
- [Evidence names a request, and order breaks ties](matcher-evidence.md)
- [A margin over the promise: connections and a trellis](matcher-haze.md)
- [Knowing when a whole run is wrong](matcher-honesty.md): **replaced** by [one fitted formula](matcher-rating.md)
- [Linking through an incident](matcher-incident.md)
- [Learning plans blind, without feeding on mistakes](matcher-learning.md)
- [Why `marrowgate` stays near 98.4% of links](matcher-limit.md)
- [Thousands of methods in one process](matcher-many-methods.md)
- [Why the search was not replaced by one pass](matcher-one-pass.md)
- [Rating links by measured signs](matcher-rating.md): **in part replaced,** its aim of being right on average by [bounds for the worst case](worst-case-ratings.md)
- [Why the real Java capture stays under 99%](matcher-real-java.md)
- [A cheap matcher for settled processes](matcher-routine.md)
- [What a request with no choice costs, and why the cheap matcher stays](plain-requests.md)
- [A saturated process, and a ceiling on work](matcher-saturation.md)
- [Requests of other shapes](matcher-shapes.md)
- [Busy instances in a retry storm](matcher-storm.md)
- [Calls that no plan explains](matcher-strays.md)
- [Tying late, unread and waiting calls to their events](matcher-ties.md)
- [Calls between pauses, starved event loops, and an oracle](matcher-pauses.md)
- [Pipelined calls, and rating a starved event loop](matcher-pipelined.md)
- [Far calls, adopted calls and polls](matcher-echo.md)
- [The passes after the engines](matcher-passes.md)
- [Calls that no plan accounts for](matcher-unplanned.md): **in part replaced,** its timers by [alibis](track-record.md)
- [A call that waited belongs to the request that waited](matcher-waiting.md)
- [Runs behind the tables of accuracy](accuracy-runs.md): *record*
- [The live cluster against `reconstruct`](live-accuracy.md): *record*

## Assembly

- [The wrong answers that remain in assembly](assembly-limits.md): **replaced** by [declared coverage](coverage.md)
- [How fragments get to their root](fragment-exchange.md)
- [When is a peer unmonitored?](known-addresses.md): **in part replaced,** its rules of completeness by [declared coverage](coverage.md)
- [When to stop waiting](sealing.md): **in part replaced,** its rules of completeness by [declared coverage](coverage.md)
- [Requests whose calls were never recorded](unrecorded-calls.md)
- [Sealing on full links](full-links.md)
- [A lost checkpoint](lost-checkpoints.md)
- [The names of departed pods](freeing-names.md)
- [Completeness by declared coverage](coverage.md)
- [Taking back the proof that a connection leads to no agent](retractions.md)
- [Assembly in a large fleet](cohorts.md)
- [Rows, forms and one check for each message](assembly-rows.md)

## The pipeline

- [Leases: repairing only what a lost node held](seats.md)
- [Each host's state belongs to its owner](books.md)
- [A host that holds up its node](busy-hosts.md)
- [The urgent first, and no more work under overload](urgent-first.md)
- [Deadlines, flow control and lag apart, and the present ahead of a backlog](present-first.md)
- [An overload of nodes that have whole cores](overload.md): **replaced** by [skips](skipping.md)
- [A live pipeline that skips, and what share of an overload can be in time](skipping.md)
- [Assembly among 24,000 hosts](large-fleets.md)
- [Overload, returning agents, a million pods and a soak, on one machine](large-fleets-measured.md): *record*
- [The worst day at full size](full-size.md): *record*
- [A node's work among 6 to 100](many-nodes.md)
- [Why traces were late on idle nodes](idle-and-late.md)

## The cluster

- [Links that flap, and links that are full](bad-networks.md)
- [Replicating blobs](blob-replication.md)
- [Clocks that are set back](cluster-time.md)
- [Nodes that come back with the wrong disk](coming-back.md)
- [What 200 nodes say to each other](control-traffic.md)
- [Credentials](credentials.md)
- [The leader's traffic in a large cluster](log-relay.md)
- [Raft's log, snapshots and timing](raft-storage.md)
- [Tagged messages and feature levels](tagged-messages.md)
- [Outages that no clock measured](unmeasured-outages.md)
- [Zones and copy sets](zones.md)
- [Two sites, a witness, and long ways that lose packets](two-sites.md)
- [Who decides that a blob has enough copies](who-decides-what-is-durable.md)
- [Staying inside a limit of memory](memory-limit.md)
- [A move rewinds nothing, and ends no live window](cheap-moves.md)
- [A backlog that does not fit in memory](split-periods.md)
- [A backlog that does not fit on the disks](room-for-a-backlog.md)
- [Founding by an order, and trusting a disk](founding.md)
- [Backing up a running cluster](backup.md)
- [Upgrading one node at a time](rolling-upgrade.md)

## Storage and queries

- [Compaction](compaction.md)
- [From a sealed tree to its commit](commits-from-rows.md)
- [A default budget that does not fall](default-budget.md)
- [Export: pages with a cursor, pulled by the client](export.md)
- [Finding a request by an id, with no time given](finding-by-id.md)
- [Labels, releases, and comparing two sets of requests](labels-and-comparing.md)
- [Six hours and 14 days in the catalog](long-retention.md)
- [Overviews of days, and fifty readers](long-overviews.md)
- [Keeping heavy queries from ingest, light questions and a node's memory](heavy-queries.md)
- [What queries and the watch cost](running-sums.md)
- [Retention as a setting of the cluster](retention-setting.md)
- [Roll-ups for the first view](rollups.md)
- [Queries over 13,000 segments](searching.md)
- [The format of stored traces](segment-format.md)
- [Queries while the disk budget thins their range](thinning.md)
- [One query language over segments that are packed by trace](traceql.md)
- [Timings: spans added up by sort and second, for TraceQL](timings.md)
- [SDKs' spans are kept apart, and joined when a trace is read](sdk-spans.md)
- [An SDK's span is placed by evidence, against all stored requests](placing-sdk-spans.md)
- [A period against last week, and who needs a route](changes-and-dependents.md)

## Blame and the UI

- [The all-clear must be earned](all-clear.md): **replaced** by [one test of change](one-verdict.md)
- [One model of blame](blame.md): **replaced** by [one test of change](one-verdict.md)
- [The sentence at the top of the overview](finding.md): **replaced** by [one test of change](one-verdict.md)
- [A page that is never wrongly green, and keeps out of the way](ui-honesty.md)
- [Blame on incidents that it had not seen](unseen-incidents.md): *record*
- [The web UI and the API under it](web-ui.md)
- [One test of change, and one ranking](one-verdict.md)
- [Twenty more unseen incidents, and the old bugs' scripts](blind-incidents.md): *record*

## Operating

- [Counters that no node owns](service-counters.md)
- [When a verdict becomes a page](incidents.md)
- [Paging for certain harm, and clearing a callee](certain-harm.md)
- [Rolling rules out, listing the agents, and routing by team](rollouts.md)
- [Saying why, as well as where](strain.md)
- [Tokens with names, and the log of who asked what](named-tokens.md)
- [Kubernetes, with no watch of the whole cluster on each agent](kubernetes.md)

## Simulators and checks

- [Why a change reshuffled every seed, and what still does](simulation-streams.md)
- [Accounting for every trace in the benchmark](benchmark-census.md)
- [A review of the benchmark](benchmark-review.md): *record*
- [A second review of the benchmark](benchmark-second-review.md): *record*
- [A benchmark that can fail](benchmark-verdict.md)
- [Fault runs up to `5aeb9ab`](fault-runs-before-the-release.md): *record*
- [What the fault simulation found](faults-found.md): *record*
- [Judging the cluster in a simulation](faults-simulation.md)
- [Generating and checking 3.1M spans a second](load-generator.md)
- [A workload as hard as production](production-workload.md)
- [An independent check of the promises under leases](promise-check.md): *record*
- [An independent check of the promises under the live pipeline and declared coverage](promise-check-lanes.md): *record*
- [An independent check of the promises of 0.3.0](promise-check-0.3.md): *record*
- [Faults on real processes](real-faults.md)
- [The scoreboard](scoreboard.md)
- [Sweeps of new seeds](seed-sweeps.md): *record*
- [Making the simulator as hard as real services](simulated-gaps.md)
- [Overload in the seeded simulation](simulated-overload.md)
- [Killing a process inside a simulation](simulated-processes.md)
- [The tests of losses and false completeness, run on `5aeb9ab`](tests-on-the-release.md): *record*
- [Closing the holes in the checks](strict-checks.md)
- [Running CI side by side](quick-ci.md): **in part replaced,** its stages by [those of a steady CI](steady-ci.md)

## Speed

- [Where the time goes](where-the-time-goes.md): *record*
- [Giving a worker work by what its machine gets](slow-machines.md)
- [What a node's waking, files and calls cost](waking.md)
- [What broke at full load](full-load.md): *record*
- [What a span costs outside linking and assembly](node-overheads.md)
- [What `reconstruct` costs besides matching](reconstruct-cost.md)
- [Runs on `marrowgate` before `5aeb9ab`](runs-before-the-release.md): *record*
- [Where `5aeb9ab` starts](starting-point.md): *record*
- [What the fixes cost](what-the-fixes-cost.md): *record*
- [The worst day: what was gained, and what stands in the way](worst-day.md)

## Held back

- [A line of work that was not released, and why](held-back.md)
- [The flow goes first, and the cheap matcher goes](matcher-first-engine.md)
- [A flow that begins badly, and what the flow's cost is made of](matcher-recovery.md)
- [Less work in the flow, and a cold crowd's endless run](flow-cost.md): only its fix of the endless run is in the product
- [Claims on undecided calls, in place of three caps](matcher-claims.md)
- [Ratings and thread ids, once the flow leads](matcher-ratings.md)
- [Are sure links and traces right?](sure-and-right.md)
- [Calls that are split from their requests](parted-calls.md)
- [What a span costs from its fragment to its segment](span-to-segment.md)

## Former words

| In older entries | Now |
| --- | --- |
| seat, stay | worker, lease |
| books | host state |
| pulse | heartbeat |
| group, sector | host partition, join partition |
| feed, pack | ingest log, log object |
| express lane, main lane, slice | live pipeline, backlog pipeline, live window |
| letter, mail, post | message, inbox, outbox |
| hush, lull, haze | call silence, idle period, high ambiguity |
| lore, glossary, shelf | assembler checkpoint, dictionary, arena |
| robbed | may lack calls |
| namesakes, roll | a clash of host names, its agents |
| suspects, doubles | dedup candidates, dedup |
| oversight, vigil, inquest | alerting, recovery check, evidence loader |
| sieve, dice, strike, ordeal | skip index, RNG, injected fault, operator scenario |
| to mend, to part, a cut, to vouch | to fix, to split, a network outage, to report full coverage |

[How they were replaced](plain-words.md) without changing a stored byte.
