# K303: after an incident, an export failed among the old traces

**Found by** an independent tester (a model).

**How it showed.** `export --follow` exited with 1 after 2,632 of 11,952 old traces, all of which were still stored.

**Cause.** The command guessed from a trace's contents whether retention could have spared it. It did not know of incidents' slow traces, so one of those
made it believe that it had left the old traces. The next step of retention then looked like a gap.

**Fix.** A trace is old if its stamp is before the time from which the nodes said that all are kept. Both kinds of export share that test, and `--state` keeps the time.
A flag in the page was weighed, but would have changed its binary form for a fact that the page has already.

**Test.** `so_is_whatever_else_retention_has_spared_such_as_an_incidents_slow_traces`.

**Cost.** One more field in `--state`, which the earlier release skips.
