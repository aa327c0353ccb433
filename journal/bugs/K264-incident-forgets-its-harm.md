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

**Left.** A backlog has no such figures. Nor has a fault that is older than all stored traces.
