# Why a change reshuffled every seed, and what still does

## The problem

One random stream served the network, the disks, the nodes and the choice of faults. One more message shifted every later draw, so a change anywhere staged other faults in every test.
Processors were priced by the bytes that they took in, so a new field changed their speed. And a pinned seed staged something else as soon as a kind of fault was added.

## Decisions

| | Now | What it does not give |
| --- | --- | --- |
| Random streams | One for each link and service, disk, node and shipper, from the seed and its name. The test's faults have their own | Runs still diverge: a message that comes earlier changes what follows, and Tokio's `select!` has one stream for all tasks. But a fault keeps its parameters |
| Processors | Priced by requests, fetches, shipped spans and linked spans | A message that is sent again costs the same whatever its size. Links are still limited in bytes |
| Pinned scenarios | Data, in `pinned.toml`. `--pinned` runs one with other delays | A pinned scenario stages the same faults, and need not meet the same race |
| `--exact` | On for every seed | It still skips detached calls in a run's first 10 s |

Keeping the old stream for pinned seeds was not built. Any change to the product shifts that stream, so it would keep nothing.

## Pricing the processor

The prices were fitted to the bytes of the old model, in a calm run and in a burst of three times the load, so that no test's limit had to change. That gave 330 a request, 130 a fetch and 315 a span.
The open question was when a span's 315 fall due. These are runs of `a_burst_that_fills_the_processors_leaves_a_backlog_that_drains` with different delays. It wants 3,350 spans sealed a second, in every 10 s.

| Model: a span when shipped, and when linked (delaying all jobs + bulk jobs) | Spans sealed a second in the worst 10 s | Largest backlog, in thousands |
| --- | --- | --- |
| Bytes, as before | 4,023; 5,287; 8,868 | 259; 242; 212 |
| 250, and 0 + 65 | **129** | 521 |
| 75, and 175 + 65 | 3,365 | 330 |
| 75, and 0 + 240 | 3,648; 3,393; 4,751 | 331; 334; 302 |
| 75, and 90 + 150 | 3,921; 3,453; **1,238** | 310; 337; 394 |
| **35, and 215 + 65** | 4,229; 4,241; 4,429 | 316; 303; 310 |
| 45, and 135 + 65, which is lighter when calm | 3,778; 4,551; 3,961 | 311; 264; 314 |

**The wrong guess** was the first. Most bytes of a span are the messages that assemble its trace, and those come only once it is linked. Charged at ingest, they fill the processor whatever the nodes do.
A span is 23 bytes as an agent ships it. The prices were chosen with these results in view, and every model that was tried is harsher than bytes: large batches compress well, and a small message now costs as much as a large one.
The test's threshold still lies near the noise, as in K675.

## What the reshuffle found

All 382 drawn seeds and 59 pinned scenarios passed, with `--exact`. Of the scripted tests on the simulated platform, four failed besides the burst.

| Test | Cause | Now |
| --- | --- | --- |
| `nodes_that_read_cluster_time_a_little_apart_…` | **A bug.** An agent widened its anchors only by the part of each step that round trips could not explain. Five steps of 10 ms then passed for a step of its clock | Fixed. The test has 40 seeds |
| `a_new_node_takes_its_share_of_old_blobs_…` | **A bug.** Of two new nodes, the second took a blob three minutes after it joined, and not one | Fixed. The test has 8 seeds |
| `an_agent_that_returns_with_a_backlog_is_blamed_…` | The test's. It allowed no `queued`, which is true of spans that were stored seconds before their deadline ([K448](bugs/K448-queued-spans-are-out-of-reach.md)). 3 of 9 runs with different delays had one | Only requests of a cut's last 5.5 s may say it, and only of a host that was cut off |
| `no_agent_is_blamed_for_blobs_that_stay_out_of_reach` | The test's. It took every late run to lack a host. In this one the nodes waited 2 minutes for a checkpoint, went on without it, and lacked none | A late run without `out_of_reach` must have no split trace |

## Whether pinned scenarios still catch their bugs

Mostly they do not. Commit `352e81f1` plants 31 bugs in one build, and `PLANT=NAME` switches one on.
Twelve are those of `scripts/plant-bugs`. The others each take out the guard that mended a pinned scenario, which is not always the whole fix. Ten pinned scenarios were run once each, with their own delays.

| Guard taken out | Pinned scenarios that fail | That pass |
| --- | --- | --- |
| Messages name their addressee | 15 | 18 |
| A read waits for slow commits | | 455, 615 |
| Empty batches stay among linked ones | | 22, 49 |
| A span waits for an address's other claimant | | 3,300,018 |
| A flush announces open spans | | 3,300,138 |
| A request is doubted around a call that was let go | | 1,701,732 |
| A watermark from the future is passed over | | 1,200,039 |

They were not run with the single stream, so it is not known how many had already stopped failing. A pinned scenario is thus a hard case, and no regression test. Only a scripted test holds a bug.
Of the twelve, `no-fitting` and `stale-reads` were tried, and drawn seeds caught both.

So eleven of assembly's guards were taken out again, one at a time, under its scenes. Nine fail a scene, and `scripts/plant-bugs` now has those. Two failed none of 129: the wait for a view's repair, and the wait for a side that has ended.
Of that script's thirteen own bugs, twelve were caught. `trust-the-clocks` passed its test, whose agents are all prompt, so that test has a case with late agents now.
That case passed too. The bug did show traces as complete that were 14 s old, but the judge needs a read that lacks them, and agents mostly brought them before the first read. A case that keeps the agents away for 2 s more catches it, with 71 such traces.
