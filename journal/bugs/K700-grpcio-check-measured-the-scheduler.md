# K700: a check of the probes failed by how threads were scheduled

**Found by** CI.

**How it showed.** `parents.py fastapi paced channel` had 48% of its links right, against a floor of 50%. Other runs had 44 to 77%.

**Cause.** Some of grpcio's calls are written in the task that makes them, and the others by its own threads, which no rule follows. The figure was the share of the first kind, plus 2 to 5 points from timing. The product has no say in that share.

| Run | Written by the loop | Of those, right | Of all, right |
| --- | --- | --- | --- |
| 1 | 48.8% | 4,398 of 4,398 | 51.3% |
| 2 | 67.6% | 3,942 of 3,942 | 72.8% |
| 3 | 49.6% | 4,040 of 4,040 | 53.4% |
| 4 | 40.8% | 4,619 of 4,619 | 44.5% |
| 5 | 67.7% | 6,288 of 6,288 | 72.9% |

The product had not changed. An agent of `fad319f8` beside the first two runs observed just as many calls, and its matcher got the same figures from all five recordings.

**Fix.** The check asks that 99% of the calls which the loop wrote be right, and that there be 500 of them. The old floor let the rule lose a third of those in a lucky run.
Over all calls it still asks for the flag, for sure links that are right, and for no less than without probes.

**Cost.** No floor holds for the share of all calls any more.

**Review.** An independent reviewer (a model) found that links could fall to a tenth and pass, so a quarter of all calls must be right too. The check now warms up as many as five times, where it did once.
