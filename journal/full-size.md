# The worst day at full size

## The question

One machine runs a sixth of the fleet, and its generator alone would need all 32 cores for the whole. So it cannot tell:

- whether the redesigned pipeline keeps its ledger and its times with 2,400 live agents and a lost leader;
- whether the overview still puts failures on an unharmed cache (N27), which showed only at this size;
- which costs grow with the fleet: the leader's looks for incidents, its counters, and the queries.

The first run takes 16 nodes and five generators of 8 cores, for one worst day with `--probes`.

## Before any work on speed

`106fbe95`, seed 7301, one run on AMD EPYC virtual machines with TLS and a tunnelled network. **It failed its checks, with a third of the cores idle.**

| | |
| --- | --- |
| Ledger | Exact, of 377 million spans |
| In time; in the worst 5 s | 98.5%; 78.5%, from second 49, before the leader was lost |
| Misses among 53,318 requests | 358 `calls_missing`, 307 `late`, 191 `agent_dropped` |
| Links right; on busy instances | 98.9%; 98.2% |
| Failures that can have begun where the overview says | 99.98% |
| Spans per CPU second | 50,100 |
| Bytes a span between nodes; on disk | 286; 23.3 |
| Look-ups and searches, p99 | 81 and 712 ms |

Of the 20 µs a span, the threads that link took 47%, assembly and sealing 26%, the network's and the catalog's 15%, and queries 13%. That is from three nodes' profiles.

Afterwards, on the idle cluster with two minutes stored, an overview or a map took 2.4 to 2.8 s, a service's page 1.4 to 1.7 s, a comparison 0.2 s and an unknown id 40 ms.
Modelled nodes had given under 2 s for an overview of 15 minutes, so the model flattered it.

**A false incident was declared before the real one,** hedged, against `kv`. Two things met. The generator repeats one cell fifty times, so two chance failures look like a hundred, and the verdict accuses somebody in most periods.
And the judge timed an unbroken run of accusations, whoever was accused, so a row of different hiccups passed for one lasting fault. Real fleets have such rows too. It now times each service by itself.
The real incident was declared 26 s after its onset, as a second one.

## Why the worst 5 s came before the loss

Cold matchers after the take-over were suspected, wrongly. One cell on four nodes had the same dip, and 1,882 of its marked traces named one host.
That host gave up 500 calls a second in the incident, and their callees ran for 4 s. An owner remembered 2,000 such calls for the seats that take over a sector, so 27 callees found no caller.
They passed for calls that the agent had missed, and so every request without calls on that host was marked, among them all those of a cache.

An owner now keeps 16,000, of which a checkpoint still has 2,000. A request of over a second that began before its sector moved no longer counts against its caller's host.
`POOL=8 scripts/bench-pinned 4 2 --worst-day --probes --seed 7301 --scale 0.02`:

| | In time | In the worst 5 s | `calls_missing` |
| --- | --- | --- | --- |
| `46ca3e88`, one run with `POOL=12` on a loaded machine | 99.07% | 82.9%, from second 49 | 502 |
| `86ae6c20` with a hurried express lane, three runs | 99.95; 99.64; 99.90% | 99.7; 93.3; 99.1% | 0 |

The 93.3% was from second 20, in a run whose virtual machine waited 540 s for its host's cores. The full size was not run again for this, so its 307 `late` and 191 `agent_dropped` are unexplained.

## On the release's code

The manual's figures for separate machines are of earlier releases, and the matcher, the assembler and the scheduler have all changed since the run above. One machine cannot make the whole load.
So: what does the worst day with probes give on 6 and on 12 nodes now, is the dip before the leader's loss gone, and do six nodes still hold `marrowgate`'s peak? That takes 12 nodes and five generators, for a few runs.
