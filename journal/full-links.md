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
