# An independent check of the promises of 0.3.0

A model that wrote none of the code checked the release build of `0660cc07`.

## Promises

1. Acknowledged spans survive a crash or a cut.
2. Every span is stored once or counted.
3. Trees nest.
4. A trace is final within 10 s or marked, and never changes. A complete one takes no known host for unmonitored.
5. At 500 requests at once, 90% of links are right.

Also, answers that lack data say so, and confirmed rules reach agents.

## Method

Real nodes ran over TLS in network namespaces, with simulated hosts and four live agents. Every shipment, acknowledgement and read was recorded and judged.
Nodes and agents were killed, paused and cut off, while rules were set every 3 s. Stolen processor time was mocked.

The checker caught five planted flaws: a span lost, doubled or outside its parent, a parted complete trace, and a changed trace.
Its corrections, for stale answers and named hosts, had no second reader.

| Seed | Nodes | Faults | Spans | Traces | Counted drops | Particular |
| --- | --- | --- | --- | --- | --- | --- |
| 7101 | 3 | 16 | 209,713 | 14,185 | 0 | Long requests |
| 7102 | 6 | 31 | 250,302 | 16,577 | 23 | Zones, steal, a new agent |
| 7103 | 5 | 38 | 251,139 | 16,547 | 21 | Overlapping faults |
| 7104 | 4 | 29 | 174,934 | 12,173 | 15 | Steal |
| 7105 | 3 | 11 | 7,359 | 1,816 | 11 | Live agents only |
| 7106 | 5 | 48 | 173,982 | 12,154 | 16 | A new agent |
| 7107 | 6 | 7 | 238,620 | 15,315 | 0 | Old and empty disks |
| 7108 | 3 | 9 | 2,427,046 | 80,655 | 121 | 30,000 spans a second |

No acknowledged span was lost or doubled, every tree nested, and no final trace changed. No answer hid missing data, and all 380 changes of rules held.

## Finds

**An outdated proof lets damaged traces pass as complete** (promise 4). A host with kept connections through a NAT or virtual IP gains an agent, which is killed 2.4 s later.
Then 13 to 26 of 50 to 69 requests that lacked their callers were complete, in four of four runs. Those inspected were rated 0.999, with no note.

After 15 s, one of two runs still showed it. None did after 70 s, on one node, with a cut for the kill, or with an agent from the start.
`0bafb08d` has it too. By reading, an ordinary join does not retract a connection's proof, so other workers keep it.

That was fixed in part: a join through a front now takes the proof back on every worker. Three runs then had none complete of 57 to 82, while the former build beside them had 8 of 62.
The eight runs above were not repeated.
In a test's scene, an agent that missed its first calls and then reported for 5 s left 35 damaged traces complete before, and none after. One that reported for 1.5 s left 75 before and 81 after, which [retractions with a time](retractions.md) have since closed.

**A search by `instance` finds more than the manual says.** Eight searches gave incomplete traces whose successful call only names that instance as its callee. The manual was corrected.

## Not checked

Promise 5, probes, S3, power loss, full disks, clocks, retention, backups, overload and the placement of blobs.

## Three sites and small nodes

A second check was of `f84effea`. A model that wrote none of the code judged 23 recorded runs of real nodes: 10.4 million spans. They covered three sites, two with a witness, sites killed, wiped, paused or cut off,
backlogs in 256 to 512 MiB, and agents restarting with backlogs.

No acknowledged span was lost or doubled, trees nested, no final trace changed, and late traces were marked. All 16,761 searches over agents' gaps said that they were partial.

### Finds

1. **Distant sites fail well under the documented 500 ms.** With no fault, traces were in time at round trips of 80 and 160 ms. At 240 ms, 68% were late. At 300 ms nearly all were, in two runs, and nodes kept going down. At 440 ms the nodes did not all work within a minute.
2. **Nodes of 256 MiB stay full after a backlog** with a burst of about 130,000 spans a second. In three runs traces were still 30 s late at the end, and nodes reached 418 MiB. In one, the generator gave up 194,711 unacknowledged spans. Nodes of 384 MiB recovered in 40 s.
3. **Delayed copies of old shipments split requests** while all agents are cut off for under a minute. The parts are marked. Three runs showed it, and three without copies did not.
4. The cluster guide had conflict markers.

The markers are gone, and the manual now says 150 ms. The first three are known issues, with no traced cause.

### Limits

The checker caught five planted flaws. Three corrections had no second reader: searches by instance, lost spools, and stopped agents. The last cleared 115 alarms. The machine was busy. The third run of 256 MiB was only watched.

Not checked: promise 5, probes, cgroup limits, S3, power loss, full disks, clocks, retention, backups and upgrades.
