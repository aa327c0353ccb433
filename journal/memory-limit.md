# Staying inside a limit of memory

**Problem.** A node knew no limit. Three nodes on one core carried 24,000 spans a second in under 200 MiB each, and got twelve times that for 40 s. Killed at 600 MiB, one then died every 12 s for good.

## What the memory was

A sampling allocator gave the live heap by its owners, beside the resident size. One node, with no limit and before any change:

| Seconds | Resident, MiB | Live | The largest parts |
| --- | --- | --- | --- |
| 52, in the overload | 431 | 310 | Matchers' windows in two lanes 130, cached blobs 65, the assembler 30 |
| 104 | 393 | 175 | |
| 196 | 530 | 191 | Cached blobs 46, matchers 60 |

I had expected the credit for late batches to be the cause, since it rises after each pause. But the live heap was flat after the overload, and the resident size rose all the same.
Freed memory stayed with the allocator, though its delay was short. The backlog is read in small pieces, each on a thread of the disk's pool, and idle threads give nothing back.

## The design

| Option | Verdict |
| --- | --- |
| Count bytes in every structure, and budget them | Not built. Matchers have dozens, and the count would miss what the allocator keeps |
| Stop linking above a resident size | Not built. Freed memory stays resident and is used again, so a node could wait for ever with a heap that is half empty |
| **Stop while the resident size is high and growing** | Taken. Above 75% it stops anyway, and the second lane is dropped |
| Tune the allocator by the lag, as before | Dropped. It made each span of an overload dearer on machines with memory to spare: page faults and `madvise` were 9.5% of 16 nodes' time |

Pressure travels in pulses, since one seat's spans fill the others' assemblers. Reads that the page cache can serve no longer take a thread, a node near its limit collects once a second, and caches are shares of the limit.

## Results

One run each, on a loaded machine where the overload was more than four times the capacity.

| Limit | Largest node in the overload, MiB | 100 s after it | Outcome |
| --- | --- | --- | --- |
| None, before | 438 | 521, and rising | |
| 600 MiB | 360 | 266 | No kill |
| 450 MiB | 345 | 447 | **Each node was killed once,** 105 s after the overload |

In the simulation, where memory is a fixed third plus the spans that are held, a burst takes 215% of the limit if nodes are not told of it, and 95% if they are.

## Not solved

- At 450 MiB the main lane alone did not fit while it linked the overload's own seconds. Matchers and deadlines hold some seconds of whatever traffic they are given, however slowly they are given it. The only ways down lose links or part traces.
- The changes were not measured one by one, and no run had a real cgroup's limit.
- Queries have limits of their own.

## The thresholds

They were first 65 and 85%, and the simulated overload peaked at 94 to 95% of its limit. After the work on speed it peaked at 102%; which change did that was not traced.
So what is under way when growth stops can be over a third of the limit, and both are now ten points lower.
