# What the fault simulation found

Each has a named test in `crates/rigs/faults/tests/simulated`. Shares are of a run's requests.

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

## Recovery that took too long

Times are the longest wait for an acknowledgement, against a target of 3 s.

| Seen | Cause | Change |
| --- | --- | --- |
| 77 of 133 seeds with a spare that is off, up to 4.1 s | An agent gave the dead node 1.5 s and then the spare as long | It leaves the request open and asks a second node, and a third 0.5 s later: at most 2.1 s in 54 seeds |
| Seed 21507, a leader that cannot hear: 3.2 s | We had blamed the election, which was over after 1.7 s. Agents that failed during it picked the deaf node next | The same change: at most 1.8 s in 26 seeds |
| Seed 21959, 3% of messages lost: 3.3 s, and 89% complete | A node had one batch of commands under way. A lost one held up those behind it, pulses too, until they also timed out | The next batch may overtake after 250 ms: at most 2.6 s in 49 seeds |
| Seed 22088, a slow leader: 3.1 s | It waited for three surveys before stepping aside, while no command met its limit | Two suffice when every round trip is over 200 ms |
| Seeds 20465, 20479 and 21408: 96 to 98% complete | Not the fault: the same seeds did as badly without it. Behind a translated address with some unmonitored replicas, a young route knew that calls go unanswered before it knew any host that answers | Such a route waits 1 s: 99.3 to 100%. With 2 s, traces missed their 3 s |
| A removal of the leader fails half done | It gave up its vote in the first step, and its place before the second | The order follows the new leader |

Agents could instead have probed their lists in the background, but that is traffic from 2,400 agents at all times, and
would not help when the dead node is the second choice. A shorter first wait would send copies whenever a loaded cluster
took a second to answer, so it stays at 1.5 s, and grows once a second node has proved no quicker.

## Left as they are

- A timer's call to a callee that requests also use is a root, as it should be, but is marked `parent_missing`.
- A rolling restart makes up to 1% of a 36 s run `late` (seed 24309). Probably a restarted node, which has forgotten
  which peers have no agent, waits out 7 s deadlines, and the next restart adds to that.
- A leader that is slow but still commits keeps its place for three surveys, and can cost 3.1 s (seed 20168).

A leader whose links flap (seeds 53958 and 55046) was on this list, and is [mended](bad-networks.md).
