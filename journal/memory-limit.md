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

## When holding back does not help

With the rules above, the same overload at 450 MiB killed 21 nodes in 3 minutes, and almost nothing was sealed. Without the kills, the largest node settled at 540 to 610 MiB.
Of its 404 MiB of live heap, about 270 were the matchers' windows and graphs, and 70 the assembler. Both hold some seconds of whatever traffic they are given, however slowly they are given it.

| Option | Verdict |
| --- | --- |
| Drop the backlog, and count it | Not built. Its spans were acknowledged |
| Hand hosts over to their own node, so that only a few have a matcher at a time | Not built. No link is lost, but the assembler then holds whole turns, and each turn links its edges twice |
| Only stop linking | Not enough. The matchers never shrink, so the stop is for good |
| **Flush a host's matcher between steps,** as for an agent that has fallen silent | Taken, above 80% and only for a backlog. The fault simulation already had that sequence, and its reasons are true |
| Make a step's last round final, inside the matcher | Not built. Its calls would say `parent_missing`, which denies a stored request |

Three nodes on one core, in a build with debug assertions, on a machine with a load of 100 to 200. The usual 23,000 spans a second rise twelvefold for 40 s. One run each, and each row includes those above.

| Change | Kills at 450 MiB | Largest node, MiB | Sealed a second, afterwards |
| --- | --- | --- | --- |
| None (a release build) | 21 | | 150 |
| Flush above 80% | 5 | | 7,900 |
| Also steps of half a second, hosts within a second of each other, and no linking above 90% | 0 | 426 | 21,600 |

I had expected the flush to be enough. But 240 to 285 MiB stayed live, mostly in the assembler, and the allocator kept 110 to 130 more.
The price is high: 85% of the overload's traces were parts of split requests. The drain is slow too, since the overload's services are saturated and short steps cost more.

## Why the simulated peak passed the limit

The thresholds were first 65 and 85%. The simulated overload peaked at 95% of its limit, and later at 102%, for which both were lowered by ten points.
Its memory, printed every 40 ms, shows that the thresholds do not set the peak. A node stands at 70 to 84%, and jumps by 20 to 25 points for a tenth of a second.
All trees of a step become whole when its last host is linked, so 6,000 to 7,000 spans are sealed at once on one node, while their homes still hold them.
The peak is thus one step's traffic, and which node gets it is chance: with the flush alone it was 100%. With steps of half a second and the narrower window it is 81%.
The commit that first moved it was not looked for.

## Not solved

- At 300 MiB and sixteen times the traffic, two nodes were killed, and one then stood at 90% with nothing linked. One batch of every host must fit, and a node cannot know that size at its start.
- No run had a real cgroup's limit.
- Queries have limits of their own. Labels over a day with a million pods took 3.6 GiB on the node that was asked, until they [got one](heavy-queries.md).
