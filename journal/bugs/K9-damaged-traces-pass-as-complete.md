# K9: damaged traces passed as complete (partly fixed)

**Found by** an independent tester (a model), from the documented limits.

**How it showed.** After calls were missed without a count, before an agent's first contact, in 1 to 2% of requests that lost a counted record, and
for a request of over 15 minutes.

**Cause.** A linker gave up the calls of a request at 15 minutes and did not remember it. A request in a lossy batch was doubted only if a quarter of those that got as far went on to
another call. Two more causes for counted losses are in [K64](K64-capture-losses.md). In the other cases no record shows the loss.

**Fix.** Such a long request is marked `calls_missing`, and is remembered for as long as it is open. A request in a lossy batch is doubted if any recent one of its kind went on.

**Tried.** Three rules for lossy batches, with `measure WORKLOAD --scale 0.02 --seconds 30 --members 6 --seed 911`. These are the whole traces that were marked:

| Doubted if | `marrowgate`, of 54,279 | `production`, of 56,750 |
| --- | --- | --- |
| a quarter went on | 98 | 146 |
| any went on | 182 | 156 |
| always | 711 | 787 |

The last would also catch a call that its kind has never made, but leaves only 98.7% complete in a run with no fault, where 99% are required. In these runs no rule called a damaged trace complete (33 and 43).

**Cost.** Up to twice as many needless `agent_dropped`.

**Test.** `a_request_that_is_too_long_to_keep_its_calls_is_named_when_it_comes` and `a_rare_call_in_a_lossy_batch_is_missed`.

**Left.** Uncounted losses, a call that such requests had never made, and hosts before their first contact: see [the limits](../assembly-limits.md).
