# Two ordeals ended with traces missing

**Found by** the fault simulation, in seeds 10300040 and 10300136. Both were faults of the ordeal, and the nodes did as documented.

| Seed | Cause | The step now |
| --- | --- | --- |
| 10300040 | The override was obeyed, and a second fault lost its answer. The ordeal gave it again for 300 s, was rightly refused, and never came to its write-off. The first guess, that the survivors had elected a leader by themselves, was wrong | A refusal counts as done only if an earlier attempt got no answer or one other than 409, that node is ready, and every member runs |
| 10300136 | The only node was lost for good 1.6 s after a second had joined. What it had written alone had one copy, and was written off and counted. The ordeal took every blob to have two | One lost disk may take traces only if the cluster grew from one node to two, the loss came within 6 s of the second being ready, and a blob from before the growth was on no other disk. Only traces that were sealed before the second was ready may be gone |

Every other check is as it was: the ledger must count exactly what is gone.

**Test.** `ordeals_that_once_failed_pass` runs both seeds, which failed before.
