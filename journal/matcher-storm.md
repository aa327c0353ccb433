# Busy instances in a retry storm

**Problem.** In `production`'s storm the busy Go process got 88% of its links with all evidence, and 45% from timing alone. Its requests come in bursts of
dozens within a millisecond, read a cache, and then wait about two seconds for two parallel calls.

## With evidence

Seed 301, seconds 5 to 26. Named calls were wrong 4.5% of the time where the names were wrong 1%, and all the excess lay in four seconds.

| change | links right |
| --- | --- |
| before | 86.2% |
| firmer names: 300 times likelier; or a tenth of the chance for others | 85.8%; 86.8%. Not kept |
| **no false pool of threads** (`aec2a33`) | +3.7 |
| then a beam three times as wide; five sweeps for two | -0.2; +0.2. Not kept |
| then deciding 0.4 or 1 s later | +0.5, +2.0. Not kept, since every trace would be that late |
| then **doubted calls stay on offer** (`0b2bd56`) | +1.4 |

The bursts won the vote for a pool's size, so arrivals were held back and their names dropped. A request that waits for a thread has no call open, and this
process had more open calls than requests. That test would miss a short queue before a pool whose threads each keep several calls open.

Doubted calls stay on offer only for requests of over a second, or in a haze. For all requests it moved one test of failovers past its limit. That
showed an older fault, **not mended**: outside a haze nothing notices that a process has sped up, so a model saved in a slowdown gets 61% to 88% in the second after it
ends, where one that was never moved gets 92% to 95%. Watching for very quick gaps mended one seed of two.

## A bound from timing alone

An oracle is told every plan, and every link except those of one step. A gradient-boosted classifier, trained on the truth of seed 301, scores each
call for each request that lacks that step, among the 48 calls on either side. It has 20 features: the gaps before and after, those to siblings, the ranks of all these among
their neighbours, the queue's length, connections and failures. An exact assignment then picks. This is done for each step in turn on seed 302, from second 5.

| busy instance | the matcher | the oracle | where the oracle errs |
| --- | --- | --- | --- |
| Go | 47% | **82.4%** | 79% of the cache reads, 11% and 6% of the parallel calls, 24% of first retries |
| Express | 80% | 97.9% | 38% of one method's first retries |
| a pool's caller | 91% | 99.0% | |

So for Go the signal for 90% is not there, as far as this classifier can tell: a burst's reads leave in reversed runs on two cores, and return before anything that
depends on them. The bound is generous, and does not show that 47% is the most. For Express it excuses nothing; see [the real one](matcher-counting.md).
