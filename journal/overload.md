# An overload of nodes that have whole cores

## The problem

The aim, for 5 minutes at twice the capacity: a right verdict within 15 s, a third of requests in time in every 10 s, and all from 10 s after it.
[Throttled nodes](present-first.md#an-overload-of-real-nodes) had sealed 2 to 27%, and `status` had timed out. **This design missed the third in every 10 s,** and [a lane that skips](skipping.md) replaced its slices.

`scripts/measure_overload.py` gives each of three nodes one core, and the load three more, on a shared 32-core Intel Xeon virtual machine. Every figure here is one run.
On whole cores `status` always answered, also before any change, so its timeouts probably came from stopping the processes. But the collapse was real: `a9cbe231` sealed 7% of
310,000 spans a second, on cores of which other work took up to half.

## Where the time went

Profiles were cut into seconds since a slice opened, and each lane of each seat logged a line a second.

| Seen | Cause | Now |
| --- | --- | --- |
| The share in time fell to 12% over 20 s before any slice opened | By reading: a host was hot by wall time, so on a full core the largest were. Hot hosts do not count as behind, and those that the horizon had passed were linked last | Hot goes by the thread's CPU time. Only a hot host, or a batch that came late, goes last |
| The slowest seat had 500,000 spans announced, the others a sixth to a third of that | Hosts that trail the middle one announce, so the seat with the least time joined every span twice | A seat that is short as a whole announces only hot hosts |
| A seat linked 1.3 s of traffic in a slice's first 5 s | Each slice restored every matcher from models that were as old as the overload, saved them at once, and chose its engines again. The flow engine's state is not in the models at all | A slice inherits the last one's matchers, and saves none |
| Judging lone spans led the assemblers' profile | The main lane held 700,000 spans that waited for batches which it was not allowed to link | While it gives way, its alarms go by its horizon |
| Two seats held 400,000 express spans, the slowest 75,000 | What they linked ahead was thrown away, after the slowest had joined its share of it | A lead of 1.5 s |
| Networking, files and consensus took 35 to 40% | They go by packs, requests and steps | Packs of 400 ms, steps of 30 ms, commits of 400 ms and checkpoints of 10 s, from the second slice on |
| In the simulation one seat of six was 8 s behind, with no slice | It had under a fifth of the hosts | Most of one seat's hosts are enough |
| In the simulation, express lanes stood for 4 s with no traffic | Merges share the linkers' threads, and the lead passed one seat's stall to all | Merges wait for up to 2 minutes while a slice is open |

A late agent's batches that end before the slice are no longer linked there. The changes were not measured one by one.

The simulated burst on full processors has a floor of 3,350 spans a second. In seeds 1 to 6 its worst 10 s had 1,074 to 6,225 without the last two rows, and 4,419 to 7,580 with them.
Merges then waited whenever linking was behind. That stopped them in the tests of queries, whose seats never link, so they now go by the slice, and only seed 1 was run again.

## What did not help

- **An effort of 0.2 instead of 0.5.** The searches kept their shares of the profile. It would cost links for good, so it was dropped.
- **A planned end for each slice,** set from the last one's speed. Not built. A lane that waits for late agents looks slow, so slices would stay short long after the overload.
- **A wrong first load.** Doubling each host's traffic fills its services' queues, and a span then took about 20 µs to link. That was several times the capacity, and 2% were in time. The runs below double the hosts.

## Results

A release build of about `b5f829d1`, on `marrowgate` with its late agents, each host at 0.7 of its peak.

| Offered, spans a second | In time, in each 10 s | |
| --- | --- | --- |
| 430,000 from 480 hosts, for 40 s | 100, 100, 98, 98% | All three cores were full, so this is the capacity |
| 860,000 from 960 hosts, for 90 s | 54, 14, 27, 24, 36, 38%; then 3, 4 and 10% in an incident | The overview named a harmed service after 9.8 s. `status` took 0.4 s at most. All were in time from 10 s after the peak |

## Not solved

- A slice's edges cost over a second of linking, and storing what is deferred takes about a third of a node. A third in time at twice the capacity is thus about the limit of this design, and needs evenly loaded seats. Hosts do not move while a slice is open.
- An incident makes each span dearer, on top of the overload.
- The first slice still starts from saved models, and with small packs.
- A host's queue holds 8 to 40 minutes. After that its agent is pushed back, and its present is not seen.
- The present waits for a backlog's transfer. An agent could send new batches ahead with the count of the spans before them, so that the owner reserves those ordinals. That changes the account of streams, and was not built.
- A catch-up holds 2.6 times the usual spans in its test.
