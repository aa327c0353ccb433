# An agent's present goes ahead of its backlog

**Problem.** New requests must be in time from 3 s after a cut of 25 minutes. The [express lane](present-first.md) links the present first, but an agent shipped in order. That had passed once, at 254 spans a second for each host.
With one cell of `production` (48 hosts, 62,000 spans a second) and a cut of only 4 minutes, the agents' 15 million spans took 10 s. The time grows with the cut and with the load on each node, so at the peak it would be minutes.

| Option | Outcome |
| --- | --- |
| Larger or parallel requests | On paper. The cluster's intake is the limit, and the flood pins the whole backlog in the feed |
| A second cursor in one stream | On paper. Counts, fingerprints and branches all assume one |
| Send the present twice, first as a preview | On paper. On a link of twice the need it never catches up, and a preview may be sealed while it is in no count |
| **End the stream, and take turns with a new one** | **Chosen.** To the spool, the account and the previous release it is a restart |
| Mix the new batches into the book's queue | On paper. Every user of that queue would have to know of the hole. They wait in a queue of their own, and the main lane did not change |
| Move the last seconds into the new stream, so that any slice can use it | On paper. Their spans are in reports that a node may have heard. The controller begins its slice later instead |

## Results

Three real nodes of an optimised build with debug assertions, on shared cores with a load of about 60. One run each, with agents of `46ca3e88` and new ones.

| After the cut of 4 minutes | In order | Ahead |
| --- | --- | --- |
| Agents whose present is stored after 2, 4, 6 and 10 s | 2, 19, 36, 48 | 48 from the first |
| Spans of the backlog in the feed after 10 s | 15 million | 5.4 million |

Those nodes were too short of CPU to link even the present. So the cut of 25 minutes ran at 0.3 of that load, or 18,500 spans a second. The machine's load rose to 150 meanwhile, mostly in the run in order. One run each.

| After the cut of 25 minutes | In order | Ahead |
| --- | --- | --- |
| All agents' present is stored after | 37 s | 2.8 s, at the first look |
| New requests are complete, and so in time, from | 29 s | 2 s |
| Complete traces in 200 ms of each of the first 30 seconds | 0, but 109 in the last | 0, 2, and then 102 to 213 |

Neither drain was followed to its end. In the simulation, with links of six times the need and a cut of 2 minutes, 2 of 848 requests were late from 3 s on.

## What went wrong

- The express lane asked whether the *newest* batch was lent, which one that has just come never is. It then took the backlog for the present, and the main lane stood still.
- The feed was kept from a book's first batch on. Once the backlog is in, the present is later in the book and earlier in the feed, so its packs were released. The test with a second cut found that.
- A checkpoint held the present twice. After a restart the linker met it before the backlog, and 1,081 traces had `calls_missing`.
- The backlog's end was deduced from a shipment with nothing left over. A repeat whose batches ingest has left out looks the same. The agent now names the last batch.
- The judge objected to an agent shown as late while its present was acknowledged. The state now goes by the present, and `lag_ms` by the backlog.

## After a restart

A restarted agent's backlog lies in several streams, and it shipped them in order. One reservation for all seemed to need their order, but the agent ships them in order anyway. So it ends its running stream as ever,
however short that is, and the backlog is all that names the parting. A later start finds the parting again, since the last cut of a stream gives its successor's id.

| Simulated cut of 2 minutes; late requests from 3 s after it, or after the restart | In order | Ahead |
| --- | --- | --- |
| Restarts 1 s before its end | 281 of 832 | under 1% |
| Two restarts during it | 284 of 817 | under 1% |
| Restarts 5 s into the overtaking | 257 of 673 | under 1%; at first 55 of 671 |

Those 55 waited for a new start's first request of 64 KiB, on a link of six times the need. A start with a backlog now begins with the least size.
A present that ships used to prove that no earlier stream was left, so a stream that waited its turn for a minute would have shown as `spool_lost`.

## Not solved

- A book keeps one reservation. What is spooled in a second cut during an overtaking is shipped before the present.
- The present's batches stay in the book until the main lane passes them, so after 8 to 40 minutes of catching up the present is pushed back too.
- A backlog now stays in its spool for the whole catch-up, and goes with its host if that is lost meanwhile.
- A backlog that comes after 10 minutes of silence is linked after later batches. Only its counts are tested.
- The drawn seeds' backlogs are too small to overtake, so only the five scenes of `ahead.rs` do in CI. With the least size set to 1 byte, 95 drawn seeds passed once: 25 cuts of the fleet, 40 with troubled agents and 30 ordeals.
