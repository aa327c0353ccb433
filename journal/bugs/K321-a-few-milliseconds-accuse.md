# K321: a healthy shop surely accused `web` of 3.5 ms

**Found by** a run of `.ci/checks/shop`, once. Its recording was not kept.

**How it showed.** In `healthy-retries` with probes, beside nine other stacks, `web` "adds 3.5 ms to the average request", of about 25 ms.

**Cause.** A slowdown that goes on counted as if it had lasted throughout. But the newest step may be a second or two long, and one pause then fills it.
A recording in which `web` was frozen for 0.4 s, cut off 2 s into that step, gave a sure "web adds 3.3 ms to the average request".

Reading showed two more ways to so small a finding. Any one of a party's places could make the sum of all a mild or a tenfold slowdown.
And tenfold went by own time, of which a service that passes requests on has almost none.

**Fix.** A slowdown that is younger than 10 s is spread over that time. The places that meet a condition must have half of the party's added time.
A tenfold place must also double its spans, as a slow cache does.

**A wrong guess.** Seven live runs were calm, four with such pauses, and so were their recordings at five phases of the steps. That seemed to rule
a pause out. But a past period is read in whole steps: the traces must be cut off.

**Tests.** `a_hiccup_that_fills_the_newest_sliver_of_a_step_accuses_nobody`, `a_few_milliseconds_in_a_service_that_only_passes_requests_on_accuse_nobody`.

**Left.** A service that starves until requests take half as long again is named, as it should be.
