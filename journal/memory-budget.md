# One budget of memory for requests

**The problem.** Each limit on what a request may hold was a constant, and held for one place only: 128 MiB for each lane of a metric, 16 answers of 200,000 spans, 512 MiB of unsent answers.
Their sum was many times the smallest node. One metric, eight searches or twenty slow readers killed nodes of 512 MiB, or made every trace late.

**The choice.** The node lends a share of its limit, in `platform::MemoryBudget`. A reservation belongs to the data, and not to whoever waits for it, so it lasts until the work has really ended.
All reservations of a request count together, on the node that was asked and on each that reads for it.

| Option | Why it was not taken |
| --- | --- |
| Divide each constant by the node's size | A metric has up to 4 lanes and a reply from each peer. An even split of a node of 512 MiB leaves each about 10 MiB, and a quantile of 300 routes in 60 steps needs 16 |
| Count each task's allocations in the allocator | It would see every route. But it learns of bytes only after they are taken, cannot follow them to another task, and taxes each allocation of linking |
| Reserve the worst case ahead, and wait | The worst case of a look-up is 500,000 spans, twice what a small node can lend. Nearly all take a thousandth of that |
| Wait wherever a reservation must grow | Requests that each hold a part then wait for each other, and all run out of time together |
| **Refuse growth at once, and read again one at a time** | Taken. Of eight searches for 2,000 traces on a node of 512 MiB, all were answered within 4.4 s |
| Take reserved bytes out of what flow control sees | Linking stops at 90%, so the two together could pass the limit. Instead requests get only what lies under 75% |

The others were weighed on paper, and not built.

**Large answers.** Jaeger's searches are encoded a trace at a time, as the reader takes them, so they hold 400 bytes for a span and not 3,000.
An export is not streamed. Behind a proxy that speaks HTTP/1.0, lines that broke off would pass for a whole page, whose cursor is in its head. Its pages are made shorter instead, and take at most half of the readers' share.

**Readers and SDKs** have a share each within the whole, so that neither can starve the other. Small requests have room of their own, so that ordinary questions get through beside large ones.

**Fixed buffers** that follow the limit are in one table, `platform/src/buffers.rs`, and a test adds them up: 113 MiB on a node of 256. Running sums joined them, at a sixteenth.

**The storm.** In `.ci/checks/memory`, 48 callers draw queries, exports and OTLP bodies for 20 s. A node of 512 MiB reached 379 MiB, from 233 before the storm, and one of 256 MiB reached 241, from 210.

**Not reserved.** Roll-ups have their own bounds, and alerting depends on them, so they are never refused. Nor are the merging of parcels, agents' check-ins, and the bodies of restores and rules.
