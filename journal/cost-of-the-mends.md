# What the mends since `1cf00ac1` cost

Three alternating runs of `marrowgate` at 0.3 of the peak, on six nodes of four cores. [Performance](../docs/reference/performance.md#against-the-previous-release) has the command.

| | `1cf00ac1` | `28c0eda0` |
| --- | --- | --- |
| Spans per CPU second | 61,397; 69,681; 68,240 | 61,652; 67,163; 60,052 |
| Time to final, p50 | 0.82; 0.77; 0.82 s | 0.95; 0.90; 1.07 s |
| p99 | 1.78; 2.19; 2.36 s | 5.31; 1.90; 7.25 s |
| The most lag | 3.2; 3.0; 2.7 s | 5.0; 4.0; 6.8 s |
| Links right on busy instances | 97.95; 98.17; 98.16% | 96.84; 98.23; 97.14% |
| In time | 99.78; 99.81; 99.91% | 99.92; 99.88; 99.90% |

The median of spans per CPU second fell by 10%, which is within the old runs' range. The rise of p50 is about what a request now waits for undecided calls.

In two runs of three the tail was much longer, and busy instances lost a point. That is not traced. A guess: a busy host falls behind, and is then linked with less effort.

Not measured: each mend by itself, the agent's cost, and availability under faults.

## Looking for the tail

One run each at 0.03 of the peak, on three nodes that shared four cores with the load, under `perf`. The second commit has the same mends as above.

| | `1cf00ac1` | With the mends |
| --- | --- | --- |
| Spans per CPU second | 71,355 | 76,125 |
| Time to final: p50; p99 | 0.69; 1.15 s | 0.83; 1.47 s |
| Links right on busy instances | 99.74% | 99.76% |

Claims take about 2% of the nodes' CPU, and no other function of theirs grew by over 0.3%. The 0.3 s at p99 is their wait, which they need.
A run with other work on the same cores had the symptoms of the long tail: a p99 of 9.8 s, and 98.7% on busy instances. Offline, an effort of 0.5 alone costs `busy` 1 to 2.5 points.
So the lost point follows from nodes that are short of time. Why two runs of three were, at ten times this load, is still not known.

## The mends since `fad319f8`

Three alternating runs of each commit on a virtual machine with 32 AMD EPYC cores, with `TMPDIR=/dev/shm scripts/bench-pinned 6 4 --seed 8801 --scale 0.3 --seconds 45 --prompt-agents --after 20`.

| | `fad319f8` | `81cfe257` |
| --- | --- | --- |
| Spans per CPU second | 54,520; 54,555; 54,008 | 57,373; 58,123; 57,107 |
| Time to final, p99 | 5.75; 7.74; 4.55 s | 2.27; 2.72; 2.64 s |
| Complete in time | 99.76; 99.92; 99.93% | 99.95; 99.92; 99.79% |
| Links right | 98.24; 98.10; 98.22% | 98.20; 98.30; 98.29% |
| Links right on busy instances | 97.22; 96.17; 96.75% | 97.13; 97.28; 97.72% |
| Checked spans that are not with their true traces | 1.97; 0.95; 1.00% | 2.07; 2.12; 1.28% |

The median of spans per CPU second rose by 5%, and that of p99 halved. In both, every new run beat every old one. The cause is not traced.
The other ranges overlap. The last row's median doubled, which three runs cannot tell from chance.

## The mends since `3a4a3335`

The same command and kind of machine, three alternating runs of each. These are medians, with their ranges.

| | `3a4a3335` | `6d7328de` |
| --- | --- | --- |
| Spans per CPU second | 56,836 (54,905 to 62,039) | 61,725 (59,245 to 62,158) |
| Time to final, p99 | 6.5 s (2.0 to 6.9) | 5.5 s (2.0 to 5.7) |

Both medians lie inside the old range, so no cost shows. But `3a4a3335` has nearly the code of `81cfe257`, so the halving of p99 above did not hold, and K449 is not mended.
