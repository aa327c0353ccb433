# K1271 to K1273: what the tester of three fixes found

**Found by** an independent tester (a model). No fix has been tried yet, and the causes are from reading.

| Id | How it shows | Cause | In 0.3.0 |
| --- | --- | --- | --- |
| K1271 | One trace of 40,000 spans, opened through Jaeger's v3 route, killed a node of 256 MiB in 4 runs of 4 | The route reserves about 4 KiB a span and takes about 5, as `mended` copies its text twice | The same, and in Tempo's route too |
| K1272 | A token that was withdrawn just before the nodes stopped worked again with the folders put back, in 7 rounds of 8 | `withdrawals.rs` writes its note every 200 ms, and neither the answer nor a shutdown waits for it | Worse: at any time |
| K1273 | `init` records a new host, and then fails on another node's broken file | It now reads earlier files for their zones, after it has begun to write | Right |

**Tests.** `.ci/scenes K1271 K1272 K1273`.
