# K261: timeouts that went on became what is usual

**Found by** an independent tester (a model).

**How it showed.** While 30% of requests hung for 30 s and then failed, a fifth of overviews were `calm`, and the incident was called over again and again.

**Cause.** Requests are filed by when they began, so a period shorter than the timeout holds only good ones. The open ones should have
told. But how many are usually open was taken from all recent steps, which the outage itself had filled.

**Fix.** It is taken from the steps before long requests became commoner. The bar no longer grows with the quick requests that are open.
Requests that fail within the period count in it, whenever they began. [K264](K264-incident-forgets-its-harm.md) has the incident's half.

Requests that were open for longer than the recent steps passed for streams, and with them all younger ones of their process. So a few that never
end got the all-clear after three minutes. They are now held against the samples from long before.

**Tests.** `a_few_requests_that_never_end_keep_it_going_for_minutes`, `timeouts_that_have_gone_on_are_not_what_is_usual`, `nor_are_requests_that_have_long_taken_25_s_to_succeed`.

**Cost.** After a mend, the all-clear waits until the last timeout has left the period.
