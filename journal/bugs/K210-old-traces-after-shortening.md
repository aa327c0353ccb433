# K210: traces seemed to outstay a shortened retention

**Found by** an independent tester (a model).

**How it showed.** Retention went from 6 h to 48 s, and traces that had not failed were still there after 85 to 90 s. `f070e7d` kept none of them.

**Cause.** Not retention. The workload has an incident, and an incident's slow traces are now kept as long as failed ones. In one run all 229 such traces began
within the listed incident. With the incident taken out of the workload, the same program's oldest trace was 53 s old, within the script's limit.

**Test.** Nothing was changed. `thinning_spares_the_slow_traces_of_an_incident_and_no_others` shows which traces outstay the shorter retention.

**Left.** That incident was dated from the cluster's start, about 15 s early, so the slowest traces of those seconds were kept too.
