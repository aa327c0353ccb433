# Queries while the disk budget thins their range

**The problem.** In the last 25 s of a ten-minute run at the peak, searches took up to 8 s, and the benchmark called 75
look-ups wrong.

## The look-ups

The benchmark draws from all traces that any search has found, so it also asks for the oldest. By then about 2% of them had
been thinned, and 25 s at 200 a second would make about 100 misses. But neither it nor an operator could tell expiry from loss.

Excusing every miss once the ledger shows expiry would hide real losses. So the status now says up to when retention has
reached, for all traces and for failed ones, and the benchmark checks each miss against that. On three local nodes at 62,000
spans a second with a budget of 270 MB, two runs had 1,070 and 939 misses among 29,500 look-ups, and retention had reached every one.
A third run is left out, since another program fed the same cluster.

## The searches

A search names a peer's segments briefly, with one hash. If thinning had replaced any of them since, the peer refused all, and
the asker did that share itself: without sieves, and from other nodes' disks. That may take the 4 s of a task, and a
search that then finds a segment replaced runs once more, which would make the 8 s.

| Option | Result |
| --- | --- |
| Name the segments again in full, since replaced ones stay readable for 5 s (chosen, `88eca64`) | Below |
| Let the peer say which it lacks (on paper) | A new message between nodes, for a saving of 250 kB on a rare path |

The three local nodes showed the cause but not the cost: 42 shares were taken back, but each node held every blob. So we simulated five
nodes with 9,700 small segments, 2 ms between nodes, and a budget that kept thinning.

| 300 searches for something rare | Shares taken back | Median | p99 | Slowest |
| --- | --- | --- | --- | --- |
| Before | 28 | 25 ms | 46 ms | 637 ms |
| After | 0 | 25 ms | 37 ms | 38 ms |

Those segments are small enough to stay in the cache once read, which the peak's are not. So the 8 s itself was not reproduced, and the
run at the peak has not been repeated.
