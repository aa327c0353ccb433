# K664: a caller with a breaker was surely blamed once its callee was mended

**Found by** an independent tester (a model).

**How it showed.** During the outage `pay` was named. Seconds after its mend the same failures were surely those of `orders`, which got an incident.

**Cause.** A breaker was known by its few calls, of which most failed. Once it closed, the many good calls of the same step diluted both signs.

**Fix.** If calls have been missing up to the last failing step, the breaker is also judged as of the callee's last failure, for up to a minute (`was_tripped`). It is a hedge if several trial calls have gone well since.
The look that follows an incident skips its time, so where that accuses only others, an ordinary look is asked too.

**Tried first.** The incident remembered who had passed its trouble on, and took those for echoes. That mended the incidents but not the overview, and two more of 1,000 drawn scenes then ended late.

**Tests.** `a_breakers_failures_stay_its_callees_once_that_is_fixed`, `a_breaker_that_closes_after_its_callees_fix_gets_none`.
