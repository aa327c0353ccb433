# What the agent's fixes cost

`capture/checks/cost.py` with loads of 8 s, on release builds and a quiet 32-core AMD EPYC virtual machine. Medians of
three alternating runs, on the server, taken while K14's undone fix was still in. No fix was measured alone.

| Load | `5935a2f` | With the fixes |
| --- | --- | --- |
| 100 kept connections | 3.9 µs a span, 63 MiB | 5.4 µs, 64 MiB |
| 2,000 kept connections | 6.4 µs, 69 MiB | 8.2 µs, 66 MiB |
| A new connection each | 13.3 µs, 73 MiB | 13.3 µs, 67 MiB |
| A flood of Redis calls | 0.5 µs, 131 MiB | 0.5 µs, 97 MiB |
| On a proxy | 7.8 µs, 79 MiB | 9.2 µs, 75 MiB |

Nine minutes of fuzzing each, 5.0 million inputs to `protocols` and 0.7 million to `tcp`, found no fault.

## The second round of fixes

The same, with loads of 6 s, before and after the fixes to dead neighbours, TLS, the dictionary and slow disks. The three
runs of each build differ among themselves by as much as the builds do. None of these loads has TLS or a dead neighbour.

| Load | Before | After |
| --- | --- | --- |
| 100 kept connections | 5.0 µs a span, 65 MiB | 5.7 µs, 64 MiB |
| 2,000 kept connections | 8.5 µs, 67 MiB | 8.2 µs, 66 MiB |
| A new connection each | 15.0 µs, 65 MiB | 14.4 µs, 67 MiB |
| A flood of Redis calls | 0.5 µs, 103 MiB | 0.5 µs, 100 MiB |
| On a proxy | 9.3 µs, 76 MiB | 9.5 µs, 74 MiB |

Fuzzing them for nine minutes each, 7.3 million inputs to `protocols` and 0.14 million to `tcp`, found no fault.
