# What the fault simulation found

Each has a named test in `crates/faults/tests/simulated`. Shares are of a run's requests.

## Broken promises and crashes

| Seen | Cause | Change |
| --- | --- | --- |
| Seeds 15 and 18: an assembler panics on a message from itself | A node came back with an empty disk within 1.5 s, so one view held its old id and its new one at the same address. It took the messages meant for the old id, which could as well have displaced its own without a sound | Messages name their addressee |
| Seeds 455, 615, 778 and 1018, of 631: complete traces still absent 10.02 to 17 s after their roots | The pulse that publishes a trace gets its time before its commit, and reads need only heartbeats. So with a stalled disk, reads went on without a trace that was already stamped "in time". [Real processes](real-faults.md) found it too | While commits are slow, a read also waits for the entries under way |
| After the override on five nodes, agents are pushed back for ever | Linking waits for a blob that only the abandoned nodes had | `reqpath cluster write-off`. We also built one that acts by itself 15 s after a node leaves. It passed the same test, but gives up spans that nobody asked it to |

## Traces broken for no reason

| Seen | Cause | Change |
| --- | --- | --- |
| Seed 1: 46% marked `never_claimed` | Each view began with a horizon of zero, so its first real horizon looked like 57 years of waiting | A view begins with no horizon |
| After a 30 s outage, 4 to 39% broke apart, where they should only have been `late` | The backlog was taken at twenty times real time. The horizon waited for a straggler 5 s of its own time, a quarter of a real second, and the busiest agent is always the straggler | While it is over 4 s behind, the horizon passes the slowest agent at only 1.25 times real time. None breaks now |
| A few more in the same runs | The horizon leapt 12 s to where hosts had already shipped, and they were flushed as silent | Silence counts from a host's watermark |
| 500 requests at once and one restart: 41% complete, against 99.5% without it | One lossy batch marked its whole step, which after a move holds seconds; and a new assembler dated its first loss from the beginning of time | A step carries the period of its lossy batches: 95% |

We first took the false silence for the cause of the broken backlog. Mending it alone left 27 of 27 broken requests
broken in the paused run. Waiting for every agent at all times was not built: one agent on a thin link would then delay
every trace by 5 s.

## Left as they are

- Two overlapping 10-minute requests that are the first of their kind get none of their calls, with or without a fault,
  and are marked complete. A lone one keeps them. The test for two is kept, and ignored.
- A timer's call to a callee that requests also use is a root, as it should be, but is marked `parent_missing`.
- After a fault in a cluster's first ten seconds a few traces are `sealed_apart` (12 in seed 11627). The cause is not known.
- A leader that hears nothing but can still send takes up to 3.3 s to stop costing acknowledgements.
- An agent whose list also names a machine that is switched off waits 1.5 s on it too, so a lost node can cost it 4.1 s.
