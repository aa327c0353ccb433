# Requests of other shapes

**Problem.** The matcher grew up on our simulator and on four captures, whose plans are short. `scripts/measure_shapes.py` shares nothing
with either. It makes one process for each shape of request, with independent gaps.

| fault | before | after | from |
| --- | --- | --- | --- |
| a run of calls paid for a wrong path: fan-out of 50 | 40% | 99% | the body of `c6ca879` |
| each interleaving of branches was learned apart: 300 at once | 83% | 95% | the body of `2c0f6fd` |
| a fixed delay of 5 ms | 12% | 99.9% | the body of `2c0f6fd` |
| a hedge's timer was hidden by other hedges: cancelled hedges, 500 at once | 92% | 99.6% | the script |
