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
