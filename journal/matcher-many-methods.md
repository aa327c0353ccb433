# Thousands of methods in one process

**Problem.** Methods beyond the first 400 shared one model. That suits paths which differ only in name, and our only test was of that kind.
A generator written without sight of the matcher gave each of 3,000 methods a plan of its own. We got 67% of links, with confidences 11 points too high:
the shared model had seen so many requests that it no longer expected a novel step, though nearly every step was one.

Each input has 3,000 methods in a skewed mix, with 500 requests at once for 10 s, so most methods are seen a few times. Figures are links right
from a cold start, with the calibration error and CPU in µs a span, one run each on a loaded machine. Each option was a changed constant or condition, and has no commit.

| | own plans, 1,500 callees | own plans, 12 callees | all share a few plans |
| --- | --- | --- | --- |
| 400 methods and 400 classes of call | 67.2% (11.1; 124) | 81.6% (5.4; 123) | 99.7% (0.1; 22) |
| 4,000 classes | 71.8% (11.5; 93) | | |
| and the shared model always explores | 53.2% (8.9; 164) | 75.3% (4.8; 194) | 99.6% (0.1; 22) |
| and the shared model learns no plan at all | 87.2% (2.9; 234) | 91.8% (1.5; 295) | 97.8% (0.8; 188) |
| 4,000 of each, and four times the plan states (kept) | 92.2% (2.8; 115) | 96.7% (1.0; 82) | 98.9% (0.4; 52) |
| on a new seed: before | 72.7% | 84.2% | 99.7% |
| and after | 92.2% | 96.8% | 98.7% |

We expected the limit to save CPU, and it did so only in the last column. A wrong plan costs more searches than none. That column loses a point, since each name must
now learn what its siblings already know; grouping methods whose plans agree would win it back, and is not built.

The price is memory: `reconstruct` took 318 MB on the first input, against 227 MB. Checkpoints keep only the 400 commonest plans, so they stay small and keep their format.
