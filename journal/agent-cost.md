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
