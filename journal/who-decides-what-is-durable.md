# Who decides that a blob has enough copies

**Problem.** With two sites and a witness, a blob must be in both sites, or the loss of one loses it. But one site must also go on within seconds when the other is lost.
Each writer decided for itself, from its own failed calls, and so both sides of a cut went on at once: [K1001](bugs/K1001-blobs-in-one-site.md).

| Option | Verdict |
| --- | --- |
| No detours through the witness | Not built. A node that cannot call the leader would stop working, in any layout. And a merge that was already on its way could still be committed |
| Each writer asks whether its node is stale | Not enough. That takes 3 s to show, and the spans were lost within them |
| Each writer applies the rule to its own copy of the catalog | Kept, since it spares a refusal and works below level 6. Alone it would trust an old copy, which may show a site as out that is back |
| A zone is out while none of its nodes has a lease | Not built. The leader can be in a benched site. The other would then go on alone in a cut, and be given up 3 s later |
| A decision of the controller that names the zone | Not built. It would repeat what the heartbeats in the log already say, a round of the controller later |
| **The catalog refuses a blob in one zone, unless the heartbeats in its log show all other zones as out** | Taken. A heartbeat counts only if its node has lately applied the log, so the side without the leader always goes out, and the leader's never does |

A site can also be up and take no copies. With heartbeats alone, the cluster would then have stopped for good, where it used to go on.
So a node also counts as out while it drains, while it is benched for a broken path, and while its heartbeat says that its disk refuses copies. The status shows the blobs as short meanwhile.

## What cannot be had

Once a site goes on alone, what it acknowledges is only there. If that site is then lost as well, before the other has caught up, those spans are lost.
The status counts those blobs as short of copies from the start. While the other site is down, nothing can avoid that and still go on.
In a mere cut, the witness could pass copies on to it. I did not build that: all blobs would cross the link of a small machine, and that link then carries the only majority of the catalog.

It need not cost older traces, though. A merge in the lone site would move hours of them there, so the catalog refuses one whose inputs the other site holds. Only the few merges that reach back across the cut wait.
Thinning and splitting go on, since retention cannot wait.

## Figures

Simulated seeds from 200,000,000, which cut a link and then lose a site. The longest wait for an acknowledgement includes that loss and its election.

| Link | Seeds that pass, of 40 | Longest acknowledgement: median and worst |
| --- | --- | --- |
| Between the sites, drops packets | 40 | 2.3 and 4.5 s |
| Between the sites, resets connections | 40 | 2.6 and 3.2 s |
| Between the sites, flaps | 40 | 2.6 and 3.6 s |
| To the witness, drops packets | 40 | 2.5 and 2.9 s |
| To the witness, resets connections | 40 | 2.2 and 3.0 s |

Before the change, 16 of the first 60 seeds ended with blobs that the remaining site lacked.

My first check of a site that goes on used the status's `lag_ms`. That reached 20 s in healthy runs, and so the check now goes by each worker's own lag.
