# Queries over 13,000 segments

**The problem.** With [no merging at the peak](compaction.md#leaving-large-segments-alone), 15 minutes are 13,000
segments. 200 look-ups and 20 searches a second should take about 1.5 cores of machines half as fast as ours.

Figures are from `measure_peak`: CPU on one thread, for all nodes together. It stores one real commit for each second
and lists it 14 times, so times and distinct names are real, but matches come in groups of 14 and no network is crossed.

## Searches for something rare

A search stops once its page is full, so common conditions never mattered. A third of the benchmark's searches ask for
one service's failed or slow traces, and these read most of the 15 minutes.

| option | a service's failed traces | its slow ones | a client that never came |
| --- | --- | --- | --- |
| read each index, with all of them cached in 2.5 GB | 105 ms | 176 ms | 110 ms |
| the same with nothing cached (three tries) | 33 ms | 160 to 455 ms, 17,000 to 25,000 reads | 192 to 276 ms, 25,000 reads |
| a sieve for each segment (chosen) | 15 ms | 14 ms | 20 ms, no read |

A Bloom filter was the first thought, but it would not help: every service is in every segment, and so is some failure.
What is rare is the pair. So a sieve keeps, for each term, whether any of its traces failed and how long the slowest
took. Durations have 256 steps to a doubling, where the index has 8, because timeouts pile traces up just under a round
number, and a search just above it would pass every sieve. Two rare names together still fall back on the index.

Sieves cost 33 kB a segment and about 12 ns a span. Storing them in the segment would spare a returning node that work,
but needs a new format. When memory is short, 256 commits' sieves are folded into one.

Telling peers which segments to search took about 90 bytes each, over 1 MB for one search. They are now named by the
steps between their numbers, with a hash in case the peer's table differs. Rounds had grown eightfold whatever was found;
now the rate of matches so far sets the next round's size.

## Look-ups

A look-up was a barrier (a round trip to the leader, and its round to a majority), one call to a holder, and five reads
one after another. While commits are slow a barrier also waits for them, which tied look-ups to the slowest disk. A trace
that is found cannot be stale, so only an absence now takes the barrier. The reads go in three steps. What is left is
mostly unpacking a dictionary of 110 kB to read one trace; a format that allows reading a part of it was not built.

Dictionaries have a cache of their own, since 40 look-ups a second on a node would turn over a shared one in seconds.

## The overview

| change | 15 minutes | first view of one entry point |
| --- | --- | --- |
| digests of 256 commits, as before | 870 ms | 22 s |
| keep them by entry point; add a total of each, and digests of 16 commits for the newest | 610 ms | 0.4 s |
| chart requests without their entry points | 270 ms | 0.3 to 0.7 s |

We had guessed that the operations' many cells were the cost. Over half was the chart, which kept some 450 roots apart in
each of 120 steps only to add them up at the end.

A run's digest had belonged to node `run % nodes up`, so one node's death moved nearly all of them, and making them again
takes 20 s of CPU for each 15 minutes. Now only that node's runs move.

## Exports

A peer used to send decoded traces, some ten times their stored size. An export with no filter now reads the stored
bytes itself.

## The routes, timed again

On a quiet cluster of 30 million spans, the overview took 102 to 121 ms in release 0.1.0 and takes 390 to 430 now; the map went from 125 to 435, and a failed trace's tree
from 3 to 169. The builds and the machine's load differed, but all three now hold an inquest over minutes of every operation's roll-ups. In the overview's profile about a third was
MessagePack for the cells between nodes, and each question read the merged segments' roll-ups again. Cells now travel as pages, and a merged segment's sums are cached. No equal runs
were made before and after, so that gain is not known. Keeping an inquest for the next tree of the same ten seconds was not built.

Release 0.1.0 served a trace of 40,000 spans as a tree in 0.1 s, and the UI opened it in 0.7 to 1.0 s. Those were not timed again.
