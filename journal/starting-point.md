# Where `5aeb9ab` starts

## Under the benchmark that can fail

Six nodes of `5aeb9ab` and three generators, each an 8-core AMD EPYC virtual machine on a tunnelled network, with TLS and default settings. The
generators ran a development build of "Make the benchmark's reader cheap for the nodes". Each column is one run, judged from second 20, with agents up
to 5 s late. The leader was lost by SIGSTOP. `production` is from timing alone, since the release reads no other evidence.

```sh
reqpath bench --worst-day --seed 302 --timing-alone
reqpath bench production --scale 0.18 --seconds 60 --after 20 --seed 303 --timing-alone
reqpath bench marrowgate --worst-day --seed 304
reqpath bench marrowgate --worst-day --scale 0.3 --seed 305      # each with --to, --start-at and --part I/3
```

| | Goal | The worst day | `production` at 0.18 of the peak, no fault, 60 s | The worst day of `marrowgate` | The same at 0.3 |
| --- | --- | --- | --- | --- | --- |
| Verdict | pass | **fail** | **fail** | **fail** | pass |
| In time; in the worst 5 s | 99.9% | **0%; 0%** | **98.4%; 92.3%** | **1.7%; 0%** | **99.25%; 90.3%** |
| Links right; on busy instances | 90% | **72.4%; 62.1%** | **77.1%; 76.6%** | 97.8%; 97.7% | 98.2%; 98.4% |
| Exact traces | | 87.5% | 90.5% | 77.2% | 78.4% |
| Time to final, p50; p99 | | 83; 113 s | 4.6; 10.1 s | 36; 42 s | 5.3; 9.4 s |
| Spans per CPU second | 250,000 | **33,000** | **24,000** | **82,000** | **61,000** |
| Bytes a span between nodes | | 263 | 266 | 183 | 194 |
| Bytes a span and copy on disk | 25 | 22.0 | 20.5 | 15.7 | 15.4 |
| Look-ups, p99 | 50 ms | **140 ms** | **151 ms** | **112 ms** | **58 ms** |
| Searches, p99 | 500 ms | **1,106 ms** | **815 ms** | **1,105 ms** | **772 ms** |
| Memory of a node | | 8.7 GiB | 1.9 GiB | 6.1 GiB | 2.3 GiB |

**It fails for the right reasons.** No run showed a broken tree, an altered, doubled or changed trace, or a wrong or unanswered query.

- *The worst day:* under 99% in time, not drained 30 s after the load, and so a ledger that still lacked 159M of 361M spans. The lag grew from the first second, before
  any incident, to 107 s, on about 30 of 48 cores. At 30 µs a span the peak needs 94 cores. Links in the incident on busy instances were 58.9% right. The fifth promise is not judged from timing alone, or it would fail too.
- *`production` at 0.18:* under 99% in time. 472 of 37,497 requests were late, worst in the first judged seconds, and 135 were marked `agent_dropped` though they had lost nothing. It used 21 of 48 cores for
  550,000 spans a second. In one instance's worst 5 s, 71% of sure links were right.
- *`marrowgate`'s worst day:* under 99% in time, and not drained. The lag was 9 s before the incident, and 38 s at the end.
- *At 0.3* it passes, so the verdict can be had on real machines with a node lost. Even there `agent_dropped` on whole requests costs 0.22%, twice what the target allows in all.

`marrowgate`'s peak with prompt agents and no fault (60 s, seed 301) failed too: 93.1% in time, 7.2 s to final at p50, 96,700 spans per CPU second. The lag of its cold start lasted the whole minute.

## Under its own benchmark

The same kind of machines, on `marrowgate`. Here the cluster's own stamp said when a trace was final, and every run that finished had an exact ledger.

| nodes | load | fault | in time | to final, p50; p99 | longest acknowledgement | spans per CPU second |
| --- | --- | --- | --- | --- | --- | --- |
| 6 | peak, prompt agents, 120 s | leader cut off at 60 s | 99.8% | 2.8; 5.8 s | 2.0 s | 102,000 |
| 6 | 0.6 of the peak, prompt agents | two nodes cut off for 45 s | 99.8% | 2.1; 5.5 s | 2.2 s | 88,000 |
| 6 | peak, late agents, incident 35..70 | power loss at 45 s | 0.6% | 41; 61 s | 44 s | 69,000 |
| 6 | the same, incident 45..80 | power loss at 56 s | 35% | 20; 35 s | 18 s | 82,000 |
| 6 of 3 cores, on one machine | 0.36 of the peak, 90 s, incident 35..70 | first node paused at 45 s | 29% | | | 72,000 |

In both worst-day runs the lag grew until the load ended, while only 22 to 31 of 40 cores worked. The incident alone took it from 1 s to 5.7 s within 10 s. On one machine with no
limit on the network it used 13 of 15 cores, so the worst day is short of CPU first, and loses more to waiting. After a silent loss the client waited 5 s for each dead node.

Sixty nodes kept up with five times the peak and one node lost, on about 200 of 480 cores at 13 µs a span, though the leader changed 10 times and 15M spans were still pending 15 s
after the load. At ten times the peak, with no fault, they stored about half and [livelocked](simulated-overload.md), with 1.06 billion spans in the spools and 339 million pending.

On one 32-core machine (`--seed 9201 --scale 0.3 --seconds 40 --prompt-agents --after 20`, three runs each), `d71c34b` did 71,500 to 75,300 spans per CPU second
with 98.26% of links, and `5aeb9ab` 96,400 to 102,400 with 98.54 to 98.58%.
