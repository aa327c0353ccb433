# K562: a dead service's burn-rate alert could not fire

**Found by** an independent tester (a model), as a lead: a dead service had 2,705 refused calls, and no failed span of its own.

**Cause.** The shipped rules divided a service's failed spans by all its spans, and it had neither.

**Fix.** The alerts also fire on the share of calls to the service that failed and that it has no span of.

**Tried in vain (K581).** Counting every call that a caller saw fail. Another tester's caller cut 3% of its optional calls at 25 ms, which paged for a service that answered all of them.

**Test.** "a service dies" and "a caller cancels" in `deploy/service-alerts.test.yml`.

**Another lead, tried.** Prometheus warns of exemplars that are out of order. That happens when a series' newest trace has left the sample and an older, slower one has not.
It keeps the newer exemplar, and every count. Nothing is wrong, so nothing changed.

**What was left** is [K582](K582-dead-service-is-forgotten.md).
