# Sealing on full links

**Problem.** In the simulation of six nodes on links of 1,000 kB/s, a fourfold burst cut the sealing to 2,605 spans a second, where the test asks for half of the usual
6,700. Nothing was lost and the backlog drained, but the scarce resource went to the wrong work.

**Cause.** Copies of packs are in the acknowledgements' class, with 16 parts of a link against the fragments' 4. Ingest pushed back only when an owner's *linking* was 12 s behind, and linking
needs no network, so it ran up to 10 s further ahead of the slowest seat's letters. The agents thus had 22 s of lead to fill, at four times the usual rate, before anything yielded.

| change | slowest 10 s, spans a second | longest acknowledgement | drained by second |
| --- | --- | --- | --- |
| none | 2,605 | | 130 |
| link each batch as it comes, commit every 200 ms | 3,638 | 26.0 s | after 110 |
| also merges that rest, and larger commits when late | 2,614 | 27.5 s | 110 |
| also a lead of 3 s while most peers' deliveries take over 1 s | 3,880 | 11.2 s | 90 |

The second and third rows show how much one seed's figure moves by chance, so the last row's margin is not large; the time to drain is the clearer gain.

I first meant to call a link congested when its oldest message had waited a second. A dead peer looks the same, and in a failover that would have pushed back every prompt agent. Only
deliveries that *end* late count, and only on most of the links.

**More commits, more merging.** With a commit every 200 ms, the test of a burst on full *processors* failed: after the load, one period sealed 2,068 spans a second while the nodes were fully busy. Merges ran at linking's
priority. With merges resting seven eighths of the time while linking is behind, and commits of 600 ms once traces are late anyway, it drained by second 80 instead of 110, and the longest acknowledgement fell
from 31 to 12 s. The two were not measured apart.

That test is not steady. On a later build it failed again (1,778 spans a second in one period, and one agent pushed back for 51 s), and on the next it passed with no change aimed at it. A host that is taken
for greedy during a node-wide overload would explain the 51 s, but I did not confirm that.

## After the two lanes

The same test then sealed 3,028 spans a second in its worst 10 s. Rows are seed 1 unless said, with a floor of 3,350.

| Change | Worst 10 s |
| --- | --- |
| Call deliveries slow from 0.15 to 0.5 s, smoothed, with leads from -3 to 3 s | 3,346 to 3,878 in nine runs |
| Commits in the acknowledgements' class, always or once they have waited | 3,071 and 1,236 |
| Lots of at least 4,000 spans; a tighter credit for timely batches | 3,546; 3,548 |
| Nobody is benched while a peer's links are filling, and an overdue checkpoint stops giving way | 3,929; 3,829 and 3,126 for seeds 2 and 3 |
| Also no slices | 3,953 |
| Also a seat whose commits queue holds *all* agents 3 s past the horizon | 3,601 to 5,102 in four seeds |
| The same at the horizon itself. **Taken,** for when most seats' links are filling | 5,051 to 5,180 in four seeds |

The first three rows were guesses from totals, and all wrong. One line a second from each seat showed the cause at once. The seat with the most roots had one commit of 3 s, so it stopped
linking, trailed, and was benched as a slow node, since its peers' processors were idle. Its last checkpoint was 22 s old, as checkpoints are in the lowest class, and two survivors linked all that again
on the same links. Deliveries stayed far under the second that counted as congestion, so nobody was pushed back.

A delivery's time alone cannot tell a queue from a distance, which is why waiting had been taken out of "busy". Its excess over two of the link's quickest deliveries can; with one, waiting for the call before would count on a long link. Pushing back whenever links are filling gave
5,729 with no slices, but shipping a backlog fills them too, and the present would wait for the horizon.

## Sound nodes were still benched

Other changes then shifted the seed, and both bursts had a period of 2,800 spans a second, this time in the drain. Rows are the worst 10 s on full processors, for seeds 1, 2 and 3.

| Change | Worst 10 s |
| --- | --- |
| None | 1,765, 1,901, 934 |
| The main lane never gives way | 1,437, 1,989, 3,034 |
| A late credit of 4 s | 4,464, 1,613, 934 |
| Hosts keep within 4 s of each other; within 6 s | 3,519, 3,537, 1,798; 2,506, 2,066, 1,925 |
| Nobody is ever benched | 6,330, 5,076, 3,112 |
| Also within 4 s, and no announcements in the express lane | 6,523, 5,754, 5,212 |
| Only a node that is slow, and alone in that, is benched. **Taken** | 7,916 for seed 1, 2,488 for 3, and 5,440 or more for 4, 5 and 8 |

Every run of the first row had five seats in its log. On full processors a node was benched before the burst began: two nodes stalled together for 2 s, with idle linkers, probably in a merge. On full links it happened in a
lull of the drain. Each return after 30 s moved groups, and each move ended a slice. Now a node stays if another trails as far, or if any of the others had full links
or a backlog in the last 10 s. The last row also spared a node that did as much for each core as the others. That decided no case in 16 runs, and was dropped.

Seed 3 still dipped, [until merges waited and one seat could open a slice](overload.md#where-the-time-went). Two nodes that are equally slow [are given longer](bugs/A73-equally-slow-nodes.md).
