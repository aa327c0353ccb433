# Overload, returning agents, a million pods and a soak, on one machine

These are release builds of `297947ff`, three nodes each, on a shared 32-core machine with a load of 60 to 200. One run each. Nothing here was mended, so this says where to begin.

| Aim | Setting | Result |
| --- | --- | --- |
| At twice the capacity, 90% of it is sealed | One core; 184,000 spans a second for 90 s, and then 23,000. The backlog pipeline alone seals about 85,000 | **Missed:** 54,000 a second |
| The present is seen within 10 s | The same | The newest trace was 9.4 s old at most |
| The backlog drains at the spare rate | The same | **Missed:** 38,000 a second, of 62,000 |
| Agents that return after 45 s give a fresh trace within 10 s | 624 and 1,200 agents, which take 27 and 37% of two cores | 5 and 7 s. Of the first 10 s of requests, 96 and 18% were in time |
| The same with 2,400 | Three cores, shared with the generator | Not judged: the nodes were behind before the outage. Nothing was lost |
| Whole answers about a day with 1.17 million pods within 5 s | Three cores, one reader | A service and the overview take under a second. **Labels take 8.7 s,** and 13 s of CPU |
| The same | Six readers | **Missed:** up to 23 s for labels and 9 s for the others, and 6 of 42 were partial. The last minute's overview was whole within 1.6 s |
| A soak is flat | Two hours at twice the clock's speed on one core: `production` on 48 hosts, pods that live 10 minutes, 15 minutes' retention | **Not shown.** See below |

**Labels.** Over a quarter of the time goes to making an `Instance` of each stored pod. A question by host or version needs no pod's name, so it could add up by its label while it reads the page.

**The soak.** All 3.1 million spans were acknowledged, and no node ended. The node that was asked grew throughout, and the others by steps.

| Minute | MiB | Threads | Overview of two hours |
| --- | --- | --- | --- |
| 21 | 409, 253, 270 | 24, 30, 26 | 3.8 s |
| 61 | 509, 460, 417 | 24, 33, 35 | 4.9 s |
| 93 | 701, 478, 479 | 26, 33, 36 | 5.2 s |
| 125 | 730, 538, 553 | 26, 45, 48 | 2.0 s |

The caches may explain that, but no heap was sampled. The lag reached 10 to 30 s several times in the second hour, when compilers shared the core.
A first try with pods that live 108 s, at three times the speed, filled the core at 1,800 spans a second, with a flat profile.

## Traced later

These are builds of `0bbdc486`, on the same machine with a load of 100 to 190.

**The soak's growth is the caches.** In a sampled heap, digests and pages of segments were what grew on a node that nobody asked: about 65 MiB in 13 minutes. They may take 512 MiB, and entries of deleted segments leave only when that is full.
With `memory = "640MiB"` they get 53 MiB. Over 93 minutes at twice the clock's speed, the two other nodes then stayed between 202 and 306 MiB with no trend. The node that was asked had 205 to 322 MiB in the first 40 minutes, and 267 to 374 after them, with no trend there.
Its core was full and the lag reached 78 s, so this does not show flat query times.

**Twice the capacity** loses its work at the edges of skips. One live window stayed open throughout, and in each 10 s almost nothing was sealed for 3 to 4 s. Two runs at 138,000 spans a second sealed 17,000 to 63,000, where the drain sealed up to 83,000.
[The simulation](skipping.md) has free storing, and still gets only 35 to 37 of a possible 50%, which is 72% of the capacity. So 90% needs edges of under half a second of traffic, which is two batches, or a present that is seen only every 30 s. Nothing was changed.
At 188,000 spans a second, the live pipeline sealed next to nothing for its first 20 s.

**2,400 agents are still not judged.** The generator filled its one core with their connections, while the three nodes used half of their two. All 911,421 spans were sealed once, and the nodes took up to 746 MiB with no limit.
