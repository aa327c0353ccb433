# K525: a consumer's outage turned calm once it had caught up

**Found by** an independent tester (a model).

**How it showed.** A list's only consumer was dead for 70 s. Once it was back, the overview that the incident's notice links to was a sure all-clear.

**Cause.** Only spells that run to the period's end were tried, and there the catching up cancels the loss.

**Fix.** A spell may also end at the last step in which too few were taken. Messages that were made up for are called late.
Such a spell stays in the long look for two minutes, so harm that has been over for a minute now begins no incident.

**Tests.** `a_consumers_outage_is_named_after_it_has_caught_up`, `long_steps_do_not_make_a_consumer_on_a_timer_look_steady`, `harm_that_is_long_over_is_not_declared_for_staying_in_view`.
