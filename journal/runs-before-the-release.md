# Runs on `marrowgate` before `5aeb9ab`

These were taken with the [first benchmark](load-generator.md), which timed a trace by the cluster's own stamp, and on the easier
workload. [starting-point.md](starting-point.md) has the release under the present one.

The design load is `marrowgate`'s peak: 3.1M spans a second from 2,400 agents. Six nodes of 8 cores hold it with one
down, using 27 of their 40 cores. Figures in bold miss their goal.

Unless said otherwise, nodes and load generators are separate 8-core AMD EPYC virtual machines with 32 GiB, TLS and
default settings. Their network is tunnelled, which took about 0.4 of a core more on each node. Their speed varies
between machines and runs, and their disks hold under ten minutes of the peak. Each row is one run on a new seed. The peak
is of `87ff2df`. The other runs are of commits from `4843121` to `8185be3`, since when a node has come to use [about 7% more CPU](matcher-cost.md#the-price-of-the-harder-cases).

## The peak

```sh
reqpath bench --to URLS --credentials OPERATOR_FILE --part 1/2 --start-at TIME \
    --seed 122 --seconds 600 --prompt-agents --after 20      # and --part 2/2 on a second machine
```

The catalog's leader was killed after 300 s, and stayed down. The first 20 s are left out of accuracy and
time to final, since a new cluster seals little for 8 s.

| | Goal | Ten minutes, 1.85 billion spans |
| --- | --- | --- |
| Backlog | not growing | lag 1.1 s before the kill and 1.5 s after, at the median |
| Spans per CPU second of the nodes | 77,000, then 150,000 | 112,000; **the second is missed** |
| Ledger | exact | exact |
| Inferred links right | within 0.5 of an unhurried run's 98.5% | 98.56% |
| Time to a final trace, p99 | 3 s | **6.2 s**; the median is 2.2 s |
| 200 look-ups a second, p99 | 50 ms | **478 ms** |
| 20 searches a second, p99 | 500 ms | **1,299 ms** |
| Memory of a node | 16 GiB | 4.7 GiB |
| Disk per span and copy | 25 bytes | 15.4 bytes |

The start and the failover set those tails. **In this run the failover held acknowledgements for up to 6.2 s** and queries for 5 s, which
[varies with the machines](fault-runs-before-the-release.md#recovery-times). In a typical 5 s, the p99 of look-ups was 51 ms on six nodes and 62 ms on five, and that of searches 135 and 208 ms.
Near the end the disk budget was reached, and retention thinned the segments being searched. No search slowed, no answer was wrong, and 86 look-ups met a
trace that had expired. A second ten-minute run also kept up, on 28 cores with a node down, but its traces were not checked.
On an earlier build, the UI's first view over all ten minutes took 0.52 s, and then 0.23 s.

## Other loads on six nodes

| Load | Result |
| --- | --- |
| Agents up to 5 s late, 70 s | Final in 7.8 s at p99 and 8.7 s at p99.9, against 10. 99.8% were also complete; nearly all others had lost a record |
| `--incident 30..50` in 90 s | Lag at most 3.9 s, on 36 cores. Nothing lost. 97.0% of links in the incident, and 99.5% of first failures' services |
| `--load 2 --load-during 30..330` | Two runs, one checked against the truth: 97.7% of links, at 131,500 spans per CPU second. Nothing was lost, and traces were marked late. Lag rose to 106 and 128 s, and memory to 7.2 GiB. Beside the peak the backlog then shrank by about 1.2M spans a second. It was gone 55 and 85 s after the load ended |
| One process with 10,000 requests a second and 550 at once, on one node | Keeps up: final in 1.2 s at p99, 99.6% of links |

A [saturated process](accuracy-runs.md#saturated-and-crowded-processes) has been measured only with `reconstruct`.

## Scaling

| Nodes | Spans a second | Cores used | µs a span | Lag once settled |
| --- | --- | --- | --- | --- |
| 3 | 1.85M | 15 | 8.1 | 0.7 to 2.7 s |
| 6 | 3.1M | 23 to 27 | 7.6 to 8.9 | 1.0 s |
| 24 | 12.3M | 111 | 9.0 | 1.4 to 2.1 s |

So a core does 89% as much among 24 nodes as among three, against a goal of 85%. That is cost at a held load, in runs of
about a minute, and not each size's most. At 24 nodes the ledger added up, but no trace was checked against the truth.

Two runs fell behind. Twelve nodes at 7.4M spans a second did so before a fault in rebalancing was mended, and were not run
again. Three nodes at 1.5M did so with half of their cores idle, on links that seemed to carry only 60 MB/s; they evicted
each other repeatedly, and took two minutes to drain. Since then nodes wait longer for peers that answer late, and agents retry with
less. With three local nodes on links of 24 Mbit/s for 30 s (`process-faults`, scenario `saturate-network`), four runs went through
1 to 6 views, against 12 to 17 before. **A saturated network still wastes much of what it carries.**

With 24 nodes and 9,600 agents the catalog commits 310 entries a second, and its leader sends 42 MB/s: 47 bytes for each
batch and member. At ten times the peak on 60 nodes that makes 270 MB/s, on top of the leader's own 100 MB/s, so voters then
need 10 Gbit/s links. The entries stay near 700 a second. Six hours would be more than the 400,000 segments above which
[merging](../docs/internals/storage.md#compaction) resumes, which costs about 66 bytes a span on the network.

## Against the baseline

Six nodes of 4 cores each and the load on one 32-core AMD EPYC virtual machine, with data in memory, at 1.2M spans a
second. The two versions ran alternately, three times each. CPU includes the cold start and queries.

```sh
TMPDIR=/dev/shm scripts/bench-pinned 6 4 --seed 91 --scale 0.4 --seconds 45 --prompt-agents --after 20
reqpath sim marrowgate --scale 0.02 --seconds 30 --seed 92 --out mesh
time reqpath reconstruct mesh/spans.jsonl --out traces.jsonl
```

| | The baseline, `d71c34b` | Later |
| --- | --- | --- |
| Cluster, spans per CPU second | 69,200, 70,200, 69,700 | 113,600, 99,200, 111,900 |
| Inferred links right | 98.3% | 98.5% |
| Time to a final trace, p99 | 1.6, 3.9, 3.9 s | 3.1, 3.3, 2.6 s |
| Look-ups, p99 | 38, 38, 35 ms | 15, 24, 18 ms |
| `reconstruct`, spans per CPU second; the goal is 200,000 | 64,000, 74,000, 63,000 | **122,000, 115,000, 121,000** |
| `reconstruct`, seconds for 1.8M spans | 4.2, 3.9, 4.7 | 2.4, 2.5, 2.5 |

`reconstruct` took 0.6 GB for 30 s of this traffic and for 120 s. Ten times the hosts for 10 s took 2.5 GB, at 81,000
to 86,000 spans per CPU second, since every matcher starts cold. [Accuracy](accuracy-runs.md#cost) has the cost on real
captures, and [storage](../docs/internals/storage.md#cost) the cost of each query and the comparison with ClickHouse and Jaeger.
