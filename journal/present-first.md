# Deadlines, flow control and lag apart, and the present ahead of a backlog

## The problem

In `f070e7d` one horizon, the time up to which every seat had *linked*, was the deadline's clock, the flow control and the reported lag. Each clash between those had
become a rule: greedy, overdue, belated, swamped, and three leads. Measured on that commit:

| Fault | Effect |
| --- | --- |
| One hot process | Unrelated traces took 5.0 to 14.8 s at p99, against 1.6 s |
| All agents cut off for 240 s | 300 of 300 new requests had no trace after 10 s, on nearly idle nodes |
| A minute at twice the capacity | No fresh trace for 135 s |
| One agent on a narrow link | The cluster's lag was over 10 s in 124 of 124 scrapes |
| A slow node, zones 60 ms apart | 1.3 to 26% of all traces late |

Two changes of the scheduler alone had been tried. A task of its own for a slow host left 6.0 to 7.4 s, since proofs of absence still waited for its matcher.

## What was chosen, and what not

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| Joining before linking | Only a host that trails the middle one announces its spans | Announcing always costs a second stub for every span, and gains nothing while a linker is about to run. Not built |
| The present first | A second lane with its own linkers and assembler, thrown away when its slice ends | Reordering batches for one linker: the matcher and the coverage both assume time order. Not built |
| A slice's edges | The express lane commits only what cannot improve, and the main lane links the rest | Marking edge traces incomplete would break whole requests for good |
| An agent's backlog | Shipped in order, and taken at once while a slice is open | Shipping the present first needs ordinals that do not follow arrival. It is the next step: the present now waits for the backlog's *transfer* |
| Memory | Credit for late batches only, and hosts kept in step | A fixed arena can deadlock on long requests. Here a pause that frees nothing raises the floor |
| A takeover | Short steps, with a look ahead for spans that are listed as open and sealed later | Storing decided links would save linking the unsealed second, and add a format |
| Counts before linking | Made at ingest, carried in the pack's head, added by the owner | Adding at ingest counts repeats, which are most common in an overload |

## What went wrong on the way

- **Progress overtook its keys.** An announcement's progress passed the spans that the linker still held from earlier batches and had not announced. In the burst test 125 reasons denied a stored call. The first announcement now carries those.
- **A slice begins by the time of cutting, and a late agent's batches reach 5 s further back.** Their other sides were before the slice, so the express assembler took them for users' requests and sealed them as complete (seeds 20000003, 11 and 22). A forked assembler now judges nothing that began before its slice.
- **Spans that were linked again for a lost lender lay in batches still marked unlinked,** and were announced a second time (seed 20000035). With one long step for a takeover that could not happen.
- **Patience measured against the horizon deadlocked.** Agents that the cluster had pushed back were given up as slow, so their delay was measured against the horizon. But a dead agent then held the horizon, and so never fell behind it (seed 300022). It must trail the fleet, and the horizon must have reached it.
- **Rebalancing ended slices.** Each moved group opens an epoch. In a storm of `production`, a slice was ended five times in 2 s and each began 8 s back: 15,000 spans were sealed in 40 s. Groups now stay while the cluster is behind, and a slice lasts until it has paid for its edges.
- **A wrong guess:** that the bursts' sure traces without a call came from overload. They appear with no limit at all, at 450 requests a second: the matcher doubted no request of a crowd for a call that nobody took.
- **The simulation cannot show the share that an overload keeps in time.** It prices a processor by all bytes that a node takes in, so deferring work frees nothing: 97 to 100% were late. It checks that slices are right, and real nodes must show what they gain.

## Results

Real nodes, in an optimised build without LTO, on a 32-core virtual machine whose load was about 100 from other work. One run each, unless several are given.

| Fault | `f070e7d` | Now |
| --- | --- | --- |
| One hot process: unrelated p99 | 14.8, 5.0 and 7.4 s | 1.53 s, and 2.85 s in a run whose generator was 2.4 s late. The hot host itself fell 100 s behind |
| A cut of 240 s: new requests with no trace after 10 s | 300 of 300 | 0 of 378, with a median of 0.5 s. Memory rose from 114 to 143 MiB a node to 136 to 162 in the drain's first 7 s |
| A narrow link: scrapes with a lag over 10 s | 124 of 124 | 0 of 25 |
| A slow node across zones: late traces | 1.3 to 26% | 3.1% once waiting no longer counted as busy, as it was set aside seven times. None once it was judged in 2.25 s instead of 4, and barred for 30 s instead of 2 |

Near `a98c25e1`, with a load of 130 to 160, the scripts for a slow node across zones (0.4, 0 and 0.6% late), a stalled connection and a narrow link passed three runs each. The cut of 240 s passed its one finished run.

## A cut of 25 minutes

Three real nodes on seven shared cores, with a load of 50 to 100 from other work, took 12,200 spans a second from 48 hosts. One run.

The agents shipped their 18 million spans in 9 s, and the backlog was linked in 170 s. Every sampled request from 2 s after the return was in time, but for one of 965.

The three nodes held 885 MiB after a minute of steady load, and at most 1,551 in the drain, which looks like 1.75 times. But it rose with the spans stored and not with the backlog: 1,209 while the agents
shipped, and the most when all was over. The caches of segments fill as traces are stored, so the fair control is a steady run that has stored as many. That one held 1,257 MiB within 5 minutes and 1,371 within 25, which makes the drain 1.13 to 1.23 times.

## An overload of real nodes

Three nodes were held to a share of a core each, by stopping them for moments as a CPU quota does. It was an optimised build with debug assertions, on a machine with a load of 60 to 105. One run each.

| Offered, in spans a second | Share of a core | Sealed, of what was offered | In time |
| --- | --- | --- | --- |
| 62,000, which takes 0.42 cores a node unhindered | 0.21 | 72 to 133% in each 10 s, by lower effort alone | 89% or more in each 10 s, by samples |
| 129,000 | 0.21 | 17, 13 and 2% in the first three periods of 12 s | Not measured: `status` then stopped answering within 4 s |
| The same, with an express lane that waits for its slowest host's matcher | 0.21 | 27% in the first 19 s | The same |

**So the aim of a third in time at twice the capacity is missed here,** and useful work falls as the overload lasts. In the second run, storing and consensus took 44% of a node's time, linking 18%, and the threads
that assemble, check and encode 34%. About two fifths of that last part went to judging again, every quarter or half second, the spans whose other sides wait in a backlog. Stops of up to 0.4 s also make each level of a tree
cost that long, which a slow processor would not.

The lane that waits stopped linking 2 s past the last queued host once it held a second or two of traffic. The runs cannot tell it from the plain one, so it was dropped.

## Not solved

- The overload above. It has since been [measured on whole cores, and partly mended](overload.md).
- A catch-up still holds about three times the usual spans. That is a small part of a node's memory at 12,200 spans a second, and was not measured at a higher rate.
- The present waits for a backlog's transfer. At 2 million spans a second, that keeps requests in time from 3 s after a cut only up to about 25 million spans.
- Not measured: an overload of five minutes and its verdict, whole requests that are marked on the worst day, overviews of long periods, and each node's work from 6 to 100 nodes on this design.
- Segments are not listed in manifests, and progress goes to every seat by cohort.
