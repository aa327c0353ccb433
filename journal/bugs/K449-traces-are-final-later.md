# K449: the mends made the slowest traces final later

**Found by** a model, with the benchmark in `docs/reference/performance.md`. It is open, and has shrunk.

| Three alternating runs | p99 to final, `1cf00ac1` | p99, mended | Spans per CPU second, medians |
| --- | --- | --- | --- |
| Before `5544763f` | 1.8; 2.2; 2.4 s | 5.3; 1.9; 7.2 s | 68,200 and 61,700 |
| `f8794c30` | 2.0; 1.5; 2.1 s | 3.5; 4.0; 4.1 s | 63,800 and 59,100 |

In the second set a node's greatest lag was 4.4, 6.3 and 10.1 s, against 5.6, 3.1 and 3.1 s. Bytes between nodes rose from 157 to about 160 a span.

[Later](../cost-of-the-mends.md#the-mends-since-fad319f8), `81cfe257` had a p99 of 2.3, 2.7 and 2.6 s, against 5.8, 7.7 and 4.6 s for `fad319f8`. Which change did that is not traced.
It has not run beside `1cf00ac1`. Two of its three runs are slower than all six of that release above, so the bug stays listed.

**Tried in vain.** A tenth of that load, to trace it on few cores. There the p99 was 1.47 s against 1.15 s, and busy instances' links were equal.
The first guess, that requests' claims on undecided calls cost much CPU, was wrong: they take about 2%.

**Left to try.** A profile of the slowest node in the full run, which needs 32 quiet cores. It has no test, since it shows only in real time.
