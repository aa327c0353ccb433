# K264: an incident ended by the absence of a sign

**Found by** an independent tester (a model).

**How it showed.** "Over" while requests timed out, while a fifth of a route still failed, and while a cache stayed slow. A mended service kept its incident
for as long as anybody was accused, and the next fault got none. Incidents were dated up to two minutes early.

**Cause.** An incident kept only a sentence. Its end was a fleet-wide verdict, whose baseline could hold the fault. Its dates were those of the looks.

**Fix.** Its charge lists the figures that rose, with their usual values (`recovery.rs`). Only those end it (`vigil.rs`). Its start and end are the seconds
at which the busiest harmed entry changed (`dating.rs`). [The decision](../incident-memory.md) has the options.

**Tests.** `tests/api/drawn/incidents.rs`, and the drawn scenes beside it.

**Cost.** Up to 48 figures in the catalog for each incident that goes on. The previous release skips them. An incident that it declared gets its
figures at the next look that accuses its service. With few requests, the end takes longer: 30 requests after an outage, and 600 after 5% of failures.

A backlog has no such figures.

## Ends that were still wrong

Of 1,866 drawn incidents, 7 ended early and 35 over 100 s late.

| Cause | Now |
| --- | --- |
| Failures were named before their onset was clear, so the incident had no figures | It takes the likeliest onset. With none, they must fall to the share that is not named |
| A mean was back by luck, and spoke for the share of slow requests | It does not. The culprit has such a share of its own too |
| A later fault of a callee excused its caller's own slowness | Only if the callee is the cause of the incident's first seconds in hindsight |
| A faint rest was held against the peak | A share that goes on far lower replaces the peak |
| Another service's fault, too faint to be accused, kept an entry harmed | It prolongs nothing once the culprit's own figures, which had shown the harm, are back |
| Few requests needed five minutes to show a tenth of the harm | One minute will do if half of it would have shown |
| An incident with no figures waited a minute for an all-clear that another culprit took away | It gives way after 22 s, as documented |

## Further ends

| Seed | Cause | Now |
| --- | --- | --- |
| 6424 | A fifth of the failed calls were left, and with retries a twenty-fifth of the failed requests | Where retries hide failures, the calls' share is kept as a warning. While a tenth of its rise is left, the end takes a minute |
| 7958 | A rare method that seemed well spoke for a busy one that was still over its limit | Many failures over the limit are never passed over |
| 1049 | Another fault left the culprit uncalled, so nothing showed that it was well | A minute will do if another service clearly fails most requests of all its entries |
| | That other fault's quick failures passed for the entry's usual time, and gave an all-clear | An entry that mostly fails proves nothing about time |
| 7315, 7544 | Another's harm to an entry kept restarting the time in which the culprit's own figures are read, so few requests never proved it mended | They have their own time. That costs a second look while the two differ |

**Left.** Beside another fault on its route, an end can still take over 100 s. Seed 7383 had [another cause](../gate-checked.md#late-ends-k264), which is fixed.
