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

## TLS, dead neighbours and the third round

Four agents watch one client at once, on two cores of a busy machine that also run the load and nginx. No node takes their
batches. Medians of three runs of 6 s. The last two columns are debug builds, before and after the fixes to cuts, gateways and
Java's records. The budgets for looks begin with half a second saved up, which is 8% of so short a run.

| Load | `5935a2f` | Second round | Debug, before | Debug, after |
| --- | --- | --- | --- | --- |
| 5,000 requests a second on 100 connections | 8.0 µs a span, 61 MiB | 10.8 µs, 67 MiB | 11.7 µs, 69 MiB | 11.3 µs, 70 MiB |
| The same in TLS 1.3 | 7.0 µs, 63 MiB | 8.6 µs, 66 MiB | 9.7 µs, 66 MiB | 9.2 µs, 69 MiB |
| 100 attempts a second to a dead neighbour | 0.8% of a core, 57 MiB | 11.2%, 60 MiB | 11.5%, 61 MiB | 11.2%, 62 MiB |

Fuzzing after the third round found no fault: 12.2 million inputs to `protocols` in ten minutes, from seeds with whole TLS
handshakes, and 0.29 million to `tcp` in five. `files` had 0.54 million, before the last change to the tracker. What only a live agent
reads, which is netlink's answers and the addresses in ARP, has no target.

## Copies, gateways and bodies of two bytes

Four minutes of fuzzing each found no fault: 7.3 million inputs to `protocols`, from seeds with TLS alerts, and 0.5 million to `tcp`, which now shows
packets on several interfaces and has alerts among its payloads. One small change to when a copy is forgotten came after that. The CPU cost of these fixes was not measured.
