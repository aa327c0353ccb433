# K321: a healthy shop surely accused `web` of 3.5 ms

**Found by** a run of `.ci/checks/shop`, once. Its recording was not kept.

**How it showed.** In `healthy-retries` with probes, beside nine other stacks, `web` "adds 3.5 ms to the average request", of about 25 ms.

**Cause,** by elimination. So little is a finding only as a mild or a tenfold slowdown, and both had a hole.

- Any one of a party's places could meet the condition for the sum of all. `web` has seven routes, and the ways to its callees.
- Tenfold went by own time. A service that passes requests on has almost none, so a short wait for a core is ten times that.

**Fix.** The places that meet the condition must have half of the party's added time. A tenfold place must also double its spans, as a slow cache does.

**Tried in vain.** The run itself did not repeat: three live runs were calm, and so were four in which `web` was frozen for 0.25 to 0.4 s. Their
recordings were calm at five phases of the steps. So a pause alone is not the cause.

**Test.** `a_few_milliseconds_in_a_service_that_only_passes_requests_on_accuse_nobody` stages both holes.

**Left.** A service that starves until requests take half as long again is named, as it should be.
