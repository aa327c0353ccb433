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
