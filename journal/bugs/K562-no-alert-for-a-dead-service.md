# K562: a dead service's burn-rate alert could not fire

**Found by** an independent tester (a model), as a lead: a dead service had 2,705 refused calls, and no failed span of its own.

**Cause.** The shipped rules divided a service's failed spans by all its spans, and it had neither.

**Fix.** The alerts also fire on the share of calls to the service that its callers saw fail.

**Test.** "a service dies" in `deploy/service-alerts.test.yml`.

**Another lead, tried.** Prometheus warns of exemplars that are out of order. That happens when a series' newest trace has left the sample and an older, slower one has not.
It keeps the newer exemplar, and every count. Nothing is wrong, so nothing changed.
