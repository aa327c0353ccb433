# An independent check of the promises under seats

"Give each node a seat, and repair only what a lost one held" (`f4f3e7d`) replaced the pipeline. It had passed the seeded simulation, but had
met few faults as real processes. This check was made by a model that wrote none of that code, with a recorder and a checker of its
own, which are not distributed, and then with the project's tools.

**In 132 runs of 28 million spans, no acknowledged span was lost, doubled or altered, except where disks were destroyed on purpose, and then
the loss was counted exactly.** No tree was malformed, no node ended by itself, and every cluster drained. There were six findings. Two
wrong answers remained, C in part and F, and were stated as limits. [Round 3](#round-3) checked a later build, and found one more.

## The promises

| | Promise | What the record must show |
| --- | --- | --- |
| 1 | An acknowledged span survives any single crash or cut | It is in exactly one trace, with its fields as sent. No ledger shows less than was acknowledged before it was asked for |
| 2 | Every captured span is stored or counted | Every ledger adds up at every read, in total and by agent, and never exceeds what was sent. At the end it equals the agents' reports and the export |
| 3 | A trace is a tree, with children inside parents | One root, parents first, durations within 0.1%, each call under a request of its own process, no wrong join |
| 4 | Final within 10 s or marked incomplete, and never changed | A complete trace is stamped in time, and no caught-up export lacks it later than that. Once shown, it is the same in every export and look-up, and searches find it. It lacks no side of a call on a monitored host |
| 5 | 90% of links right at 500 requests at once | That share on `busy`, over a run with faults |
| | A fault may cost time, never a right answer | All of the above, from every node, also one that returns with an empty or old disk |
| | Acknowledgements within 3 s of one loss, and 99% of prompt requests in time | Reported and not judged, since the machine was shared |
| | Adding, draining, removing and rolling restarts need no pause | The orders end, and all nodes return to `working` with no blob short of copies |
| | Data of `5aeb9ab` opens whole, and its agents keep shipping | Promises 1 to 4 across the upgrade, with the old agents running throughout |
| | A batch sent twice counts once; a restarted agent ships its spool | Promises 1 and 2 with lost acknowledgements and killed agents |
| | What a restore or a write-off gives up is counted | Sent less exported equals the ledger's `dropped` |

## Method

Each run starts a new cluster, of three nodes unless its name says otherwise, without TLS, in a network namespace of its own, with data in
memory. Each node has its own user id, so that nftables can silently drop its packets. A proxy in front of each node parses and times
every shipment and acknowledgement. Readers follow the export on every node, and with one cursor that moves between nodes (only that one on `busy`). They
ask every node for its status, for traces already seen and for searches, every 0.4 s. From `7315761` on they ask every 10 ms after a node starts.
At the end every node's whole export is read, and judged against the simulator's files for the same seed.

The load is `marrowgate --scale 0.02 --load 0.05` for 50 s: 48 hosts, some late or lossy, and 3,000 spans a second. `prod` is `production` with
the same options, and `busy` is 56,000 spans a second for 30 s. Faults begin at second 13 to 15. The checker caught all ten errors planted in a record.

| Scenario | Faults |
| --- | --- |
| kill, pause, cut | `kill -9`, `SIGSTOP` or a silent cut, for 12 to 14 s. `peers` cuts only the nodes' port |
| restart, outage, split, rolling | All nodes are down for 3 s or 25 s; are cut from each other for 12 s; restart in turn |
| empty, old, emptythen | A node returns with no data, or with a copy 10 s old; and another is killed once the cluster is whole |
| add, addkill, gone | Add one, then drain and remove one; the leader is killed while one joins, and while one drains; a dead node is removed |
| two, twodown, storm | Three leaders in a row are killed or cut off; two of five are down together; random kills, pauses and cuts, in turn, for 28 s |
| late, held, dead | Some agents cannot ship for 13 to 15 s (`late` also loses a fifth of all acknowledgements, and the leader); two agents die for good |
| agents | Three processes, each with a third of the shippers and spools in files, are killed in turn for 2 s, 13 s and no time. The leader is killed too |
| upgrade | Nodes of `5aeb9ab` are all killed under load, and the new ones start 1 s later. `then` kills the leader afterwards |
| restore, writeoff | All disks go back 10 s; three of six nodes are removed by force. Only the counting and the soundness of what is left are required |

## Results

| Column | Build |
| --- | --- |
| Early build | A release build from shortly before the redesign landed, of no commit |
| Round 1 | `63fe541`, dev profile |
| Between | `7315761`, `773c199` and `88a9194`, as fixes landed |
| Round 2 | `bf29527`, release profile |

Every run is listed, as the longest wait for an acknowledgement in seconds / the percentage of all user requests marked complete. That share
includes requests through dead and held agents, which should be incomplete, and a killed agent's batch waits for its restart. A letter is a finding.

| Scenario | Early build | Round 1 | Between | Round 2 |
| --- | --- | --- | --- | --- |
| add leader | 1.5/99.8 | 1.9/99.9 |  | 1.7/100.0 |
| addkill |  | 1.9/99.8 |  | 1.8/100.0 |
| addkill five |  |  | 1.6/99.9 |  |
| agents |  | 13.8/58.7† **C** | 13.1/58.4† **C**, 13.2/60.8† **C**, 13.2/64.3† **C**, 13.3/58.3, 13.1/63.8, 13.3/58.9, 1.5/57.8, 1.8/62.1 | 13.1/60.0, 13.2/64.9, 14.7/40.3\*† **C**, 19.4/28.2\*† |
| agents six |  |  |  | 1.7/60.8 |
| agents, no node lost |  |  | 0.1/60.5, 0.1/59.7, 13.3/58.1, 1.2/59.4 |  |
| calm six prod |  | 0.4/99.1 |  |  |
| cut leader | 1.6/100.0 | 1.6/100.0 |  | 4.9/56.0\*, 1.6/99.7 |
| cut peers follower |  | 1.6/100.0 |  | 5.0/88.9\* |
| empty leader | 1.4/100.0 | 1.8/100.0 |  | 1.7/100.0 |
| empty six leader |  |  | 1.5/100.0 |  |
| emptythen follower |  | 0.6/99.2 |  | 1.7/99.8 |
| emptythen leader | 1.7/99.9 |  |  |  |
| gone leader |  | 1.8/99.7 |  | 1.9/99.9 |
| heldrestart |  | 5.5/76.4 |  | 4.1/80.8 |
| heldrestart six |  |  | 4.6/82.9 |  |
| kill follower |  | 0.1/99.8 |  | 3.2/69.1\*, 0.2/100.0 |
| kill leader | 2.1/98.3 | 1.6/100.0 |  | 6.3/58.3\*, 1.9/99.8 |
| kill leader busy |  | 1.8/99.5 |  | 6.3/39.2\* |
| kill six prod | 1.7/98.5 | 1.6/99.0 |  |  |
| late dead | 2.3/61.1 | 3.2/60.6 |  | 2.8/69.6 |
| old leader | 1.2/99.6 | 1.7/99.9 |  | 1.0/99.6 |
| outage |  | 29.1/52.0 |  | 28.6/51.3 |
| pause follower |  |  |  | 14.4/32.9\* |
| pause leader | 1.6/99.9 | 1.6/100.0 |  | 15.0/39.1\*, 1.6/100.0 |
| restart | 6.4/94.7 | 4.8/99.4 | 4.8/97.7 | 14.8/8.6\*, 4.4/99.8 |
| restart six |  |  | 5.7/95.8 |  |
| restore |  | 1.5/86.3 **E** |  | 1.5/93.4 **E** |
| rolling | 2.1/99.9 | 2.0/99.8 |  | 2.1/100.0 |
| split |  | 12.8/83.6 |  | 12.2/83.0 |
| storm | 1.9/99.7 | 1.7/99.9 | 1.7/100.0 | 1.8/99.9 |
| storm five busy |  | 1.6/98.6 |  | 1.6/100.0 |
| storm five dead |  |  | 1.6/54.0 |  |
| storm six |  |  | 1.6/99.9 |  |
| storm six prod | 1.8/99.8 | 2.2/95.4 | 1.6/99.6 | 1.6/99.8 |
| two | 2.0/99.9 | 1.9/99.4 |  | 1.9/99.5 |
| twodown five | 2.1/99.7 | 1.7/100.0 |  | 1.8/99.8 |
| upgrade | 3.1/99.0 **A** | 2.2/99.7, 2.7/100.0, 2.9/99.6, 2.4/100.0 | 2.7/99.4, 2.4/100.0 | 11.8/71.1\*, 2.2/100.0 |
| upgrade busy |  | 2.4/98.0 |  |  |
| upgrade dead |  | 2.4/72.2 |  |  |
| upgrade five |  | 2.6/99.9 |  |  |
| upgrade held |  | 2.6/78.8, 2.8/80.0 | 3.3/79.2 | 22.3/55.3\* |
| upgrade six |  | 2.9/99.9, 2.5/99.8 | 2.7/100.0 **B**, 3.0/100.0 **B**, 2.8/99.6, 2.8/99.9 | 38.4/0.0\* **F**, 2.7/100.0 |
| upgrade then six | 4.2/99.1 | 2.8/99.5 **B**, 2.6/99.6, 2.8/99.9 | 2.8/99.7 **B**, 2.7/99.9 | 29.8/0.0\*, 2.6/99.9 |
| writeoff six |  | 0.2/90.8 |  | 0.1/92.4 |
| Runs; million spans | 17; 2.8 | 42; 11.3 | 30; 4.5 | 43; 9.7 |

The 32 cores were shared, mostly at a load average of 50 to 400. \* marks runs in which it rose to 800. Those were very late, two of them
with no complete trace at all, and lost nothing. Eight of their scenarios were run again at a load of about 50, to tell the machine from the cluster,
and are the second figure in their cells. † marks the faulty agent driver described below.

On `busy`, 98.1 to 98.7% of links on busy instances were right, in five runs. On `production` at a twentieth of its load, by timing alone,
seed 14 gave 83.7% of all links with no fault and 83.6% with the leader killed, against 84.6% from `reconstruct --live`.

| The project's tools | Round 1 | Round 2 |
| --- | --- | --- |
| `process-faults` | 14 scenarios on `63fe541` and 19 others on `7315761`: all pass | All 36 pass |
| `witness`, with a kill and a pause | Promises 1 to 4 kept (`7315761`, as below) | The same |
| `bench busy`, one of three killed | Passes: 100.00% in time, 98.65% of busy links | Passes: 100.00%, 98.71% |
| `bench-pinned 3 3 production --scale 0.02 --load 0.3`, leader cut off | Passes: 99.81% in time, 96.55% of links | Passes: 99.54%, 96.40% |

## Findings

| | What a client saw | Outcome |
| --- | --- | --- |
| A | Just after an upgrade, one trace was `complete` as a user's request, though its caller was a monitored host and the call was stored | Mended by "Wait for every known host after a start or an upgrade" (`7315761`). It was seen only once, on the early build, so its absence since proves little |
| B | For 0.1 s after an upgrade of six nodes, the status listed no agents and 8,000 to 11,000 spans fewer than were acknowledged. Quick polling showed it in 3 runs of 3 | Mended by "Give no status until an upgraded cluster lists its hosts" (`88a9194`). It has not recurred in 7 such runs |
| C | Calls to a virtual IP whose agents were being restarted passed as not observed, in `complete` traces: 83 in one run, and 79 on `5aeb9ab`. Their misses taught the route that it had unmonitored peers | Partly mended by "Mark calls to a virtual IP whose agent was being restarted" (`272d8dd`); see below |
| D | `cluster write-off` said that 0 spans were dropped, and the ledger then counted 5,033 | The message now says that more follow |
| E | After a restore, an export cursor from before it is accepted, and silently passes over about 600 new traces. In one run 11 trace ids came again with other contents | Outside the promises. The restore steps now cover the cursor |
| F | With five of six nodes starved of CPU and shown as down, one status had 35 of 48 agents, and 56,988 spans stored of 67,029 acknowledged | Not mended. By the code, a partial status is given while blobs are out of reach, since the operator needs it then. The record does not hold the count of such blobs |

The project's checker had no rule for C, since the other side was never stored and a virtual IP is no host's address.

## The check's own mistakes

- **The first agent driver lost more than it reported.** After a restart, a late host shipped batches from before it, emptied, so that its gap ended
  too soon. Part of C is therefore the driver's, and the mended driver never ran on a build without the fix. With it, all 12 runs held. With the
  first driver, 4 of 5 runs after the fix still had 4 to 27 such traces, some well inside a gap of 13 to 15 s that was correctly reported. We suppose that it takes a
  route that already seems partly unmonitored, and a short pause or a seat that has just returned. That was not verified.
- Span ids, and the clocks of `production`, depend on the start time, so the first verdicts called every span invented. Records are now matched by host, socket and
  sequence number, and the same recordings were judged again. On `production`, raw times are compared only to 5 ms.
- Ten runs meant for a fix had started before it was built. They are counted under round 1.

## Not covered

Power loss and real disks, separate machines, zones, an S3-compatible store, retention, clock jumps, live capture, runs over a minute and the fleet's peak.
Only the project's tools used TLS. With three of five seeds of `shop`, `process-faults` and `witness` printed `NaN%` for prompt requests, presumably as every request touched a late agent.

## Round 3

Another model, which wrote none of the code, repeated the check on new seeds, with the nodes and clients of all runs sharing 10 cores, at a load average of 8 to 150. The build
was from before "Move the hosts of a draining seat in the decision that ends it", so that change is not covered.

**In 31 runs of 8 million spans, the promises held in 30. The other met finding G, which needs no fault.** No run was repeated unchanged.
Cells are as above: the longest wait in seconds / the percentage complete.

| Scenario | Seeds | Results |
| --- | --- | --- |
| kill leader, follower | 9101, 9102 | 1.6/99.7, 0.1/100.0 |
| pause leader, follower | 9103, 9104 | 1.6/99.9, 1.6/99.7 |
| cut leader, peers follower | 9105, 9106 | 1.6/99.9, 1.6/100.0 |
| restart, rolling, heldrestart | 9107, 9108, 9312 | 4.2/99.8, 3.0/100.0, 4.5/82.1 |
| empty leader, emptythen follower | 9109, 9306 | 1.8/100.0, 1.8/100.0 |
| old leader, follower | 9110, 9307 | 1.0/99.9, 0.1/99.9 |
| add leader, addkill | 9111, 9308 | 2.3/99.9, 1.8/100.0 |
| two, twodown five, storm six prod | 9309 to 9311 | 1.8/100.0, 1.8/99.6, 1.6/100.0 |
| zone: the leader's, two nodes of six, is killed or cut off for 16 s | 9202, 9301 | 1.8/99.9, 2.8/99.8 |
| upgrade; six, then six, held | 9112; 9302 to 9304 | 3.2/99.6; 5.1/96.4, 4.5/97.5, 4.1/77.2 |
| writeoff six | 9113, 9305 | 0.6/86.3, 0.1/88.5 |
| late dead | 9114 | 2.8/60.2 |
| live agents: calls within one thread, and between two processes | 9201, 9501 | 1.6/99.9 **G**, 1.8/99.6 |
| kill leader busy, cut leader busy | 9401, 9402 | 1.5/99.7, 1.6/99.7 |

- On `busy`, 98.56 and 97.98% of links on busy instances were right.
- "Live agents" replaces the earlier driver. Three real agents capture loopback traffic beside the simulated hosts, and are killed in turn for 2 s,
  13 s and no time, with the leader killed too. On seed 9501 each side of every call outside those pauses was stored once. This does not try finding C, as no call used a virtual IP.
- Both write-offs were counted exactly. Seed 9113 was first judged by the rules for runs that destroy nothing, by mistake, and the same record was judged again.
- **F is mended as far as seen.** On seed 9305, 15 statuses named 9 hosts as unaccounted, and showed all that was acknowledged for the other 39.

### Finding G: a call becomes the child of its own server side

When a thread other than a process's main one both makes a call over loopback and answers it, the two sides have the same times and the same thread.
The matcher links the call under its own server side, at a confidence of about 0.92. That is a cycle, which a cluster
[cuts only after about 17 minutes](../docs/internals/assembly.md). On seed 9201, 10,980 acknowledged spans were still pending 66 s after the last call, and again
after a restart of every node. The ledger showed them, and other hosts' traces were in time. We did not wait for the cut.

One node and one agent show it with no fault: all 1,200 spans of 600 such calls stay pending, and none do on `5aeb9ab`. `reconstruct` gives 600 inverted traces
marked `never_claimed`, and does so for a single call too. Calls between two threads or two processes were sealed as usual. It was not mended when this was written.

### Changes to tests

These were made since `5935a2f`, each by the author of the code that it tests. They were judged by reading, and only the write-off's tests were run.

| Test | Verdict |
| --- | --- |
| The checker's ledger rule | Looser, together with the wording of promise 1. It holds each host that a partial status does not name to its own count. But the excuse is the node's own count of unreachable blobs, and nothing limits which hosts it names, or for how long. The closing audit is unchanged |
| A burst that fills the links | Stricter: the test that remains includes the one that was removed, and is no longer ignored |
| Write-offs | Stricter. The two new tests permit "the ledger lacks acknowledged spans", which none of their six seeds needs, so that permission should go |
| The seat's fence | Stricter, with nine seeds for three. It still depends on a seed's timing, and only `scripts/plant-bugs` tells when none hits |
| A foreign export cursor; sizes around 256 KiB; saved digests | Rightly replaced, with the behaviour |
| Merging in a crowded table | Rightly replaced, though it no longer pins the shipped limit |
| The first format of the blob and segment tables | Narrower: the fixtures are unchanged, but are read through the tests' own types. The four upgrades above ran the shipped reader |
| The shop stages a void run once more | Sound: being void does not depend on the headline, and a second void run fails |
| The shop's floors | Stricter, as they were only reported before. A starved run skips some and passes, also if the tracer's own use of CPU starved it |
| The assembler's harness knows all hosts from the start | Looser: no test of that crate now has a host that first makes contact later. The simulation covers that, and has seeds for a bug there, mended by "Count a new host among the laggards at once" |

The cycle was mended by "Never link a call under its own callee". Such a call now leaves as `parent_not_found`, which is safe but loses a true parent if it had one. The
two new tests of write-offs no longer excuse a low ledger. The check was not repeated after that.
