# Compaction

**The problem.** Five nodes commit 12 segments a second. Six hours of them would be 270,000 entries in the catalog,
and a search over 15 minutes would open 11,000. An export must still see each trace once while segments are replaced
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

Copying is not free: a merged segment is replicated again, so about 35 bytes a span cross the network. At the 20 ns a
byte seen on one cluster's machines that is 0.7 µs a span, more than encoding. Having each holder merge its own copies
would avoid it, but needs neighbours to share their holders. It was not built.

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
