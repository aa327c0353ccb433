# Compaction

**The problem.** Five nodes commit 14 segments a second, however little is in them. Six hours of them are 300,000
entries in the catalog, and a search over 15 minutes would open 13,000.
An export must still see each trace once while segments are replaced
under it, and a dead node's segments must not be left behind.

## Which segments to merge

| option | for | against |
| --- | --- | --- |
| Each node merges its own (on paper only) | reads are local | an export must merge interleaved runs; a dead node's segments need a second rule; roll-ups stay five times repeated |
| Neighbours in commit order, whoever wrote them (chosen) | the table is one ordered list, and a cursor is a commit's number and a trace id; no node owns anything | about two fifths of the bytes are read over the network, some 18 MB/s at peak |

Since any node can do any job, there are no leases. The plan is a pure function of the table, a hash deals out the
jobs, and the catalog takes the first command whose inputs are all still there.

## Copy, or encode again

Both were built, and run one after the other on 4.6M spans of `marrowgate` in commits of 232,000 spans.

| option | CPU per span to merge | bytes per span, from 15.20 |
| --- | --- | --- |
| decode and encode every part (ba734d3) | 860 ns | 14.44 |
| copy the parts, and add up only indexes and roll-ups (chosen) | 55 ns; up to 160 in other runs | 14.56 |

Encoding again doubles the store's CPU for 1% of the disk. Small commits are another matter, since their dictionaries
outweigh their spans: commits of 8,000 spans go from 16.7 to 14.2 bytes in one merge, and commits of 200 from 44.9 to
17.7. So parts under 32,000 spans are encoded again. That costs about 0.5 µs a span, on clusters far below the peak.
The threshold is a guess between those sizes.

## Leaving large segments alone

Copying is not free: a merged segment is replicated again. We had estimated 35 bytes a span between nodes. On six nodes
it was 66 of 230: 33 bytes were rewritten for each span, so each was merged twice. At the 20 ns
a byte seen on one cluster's machines, that is 1.3 µs a span, three times the cost of encoding.

| option | bytes a span between nodes | against |
| --- | --- | --- |
| Merge everything, up to 64 MiB (last in 3638a9f) | 66, measured | the dearest part of the store |
| Each holder merges its own copies (on paper) | 6 more at the first write, as the writer is then not always a holder | neighbours must share their holders, so three nodes take all commits for seconds at a time, and the merge's CPU is paid three times |
| Merge only indexes and roll-ups (on paper) | about 8 | the catalog still lists every blob, and the format changes |
| Merge only after the searched 15 minutes (on paper) | as the first | it would only look free in a short run |
| Leave commits of 1 MiB alone (chosen, 76b3a99) | 0 | 17 times the segments, and 4% more disk |

What merging had bought was then found in memory, and [searching.md](searching.md) has how. Six hours are 309,000
segments. A query had passed over them all while it held the catalog, so the table now keeps the coverage of each 256
commits. A plan still passes over all, so nodes plan less often as the table grows. Beyond 400,000 segments merging
starts again, which is what 60 nodes would meet after about 40 minutes: at that size this saving is gone. The 1 MiB is a
judgement: a node that writes less has cores to spare. Both limits [have since moved](long-retention.md).

## Stamps

Whether a trace is late is known only after its commit, so a new segment's index and roll-ups cannot say. The table
holds the stamp, and a summary holds the earliest end of a root. If those two show that any trace is late, searches
skip that one index list and roll-ups count from the rows. The first merge writes the stamps into the rows.

## Retention

Thinning keeps the roll-ups whole. Summing only what survives would show every older hour as 100% failed. It also keeps
abandoned callees, which are often not failed themselves but hold the reason for a timeout. Thinning a `marrowgate`
segment costs 10 to 45 ns a span, and leaves 0.1 bytes a span when few requests fail.

The default budget adds up the disks rather than taking the smallest, and counts each as at least a tenth of its size.
With the smallest, one disk filled by another program would have made the cluster delete nearly everything.

Ages were first counted on cluster time. That is the median of the voters' clocks, so one wrong time server, or a single
node that boots with a wrong clock, would have expired every trace within a second. Three ways to guard against it were weighed:

| Option | Why not, or why |
| --- | --- |
| Each node compares cluster time with its monotonic clock | Forgets at a restart, which is when clocks are most often wrong |
| Count ages in the catalog's uptime | Needs a second stamp on each segment, and a cluster that is often stopped would keep traces far too long |
| The table notes each leap of 5 minutes or more, and leaves it out of ages for a day of running | Chosen. After a real outage traces stay longer for that day, and the budget still holds |

Five minutes and a day are guesses: longer than any election, and long enough for someone to notice the warning.

A leap is taken back when the clocks are set right. That code was once removed, because its test showed that the catalog's
time stood still instead of falling, and the test was changed to expect that. The test had been right: see
[cluster time](cluster-time.md).
