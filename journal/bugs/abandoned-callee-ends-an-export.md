# An export of everything failed at steady retention if a callee had been abandoned

**Found by** an independent tester (a model).

**How it showed.** On a cluster older than its retention, `export` exited 1 as overtaken, though nothing was amiss.

**Cause.** [The earlier fix](export-ends-at-the-edge-of-retention.md) took any trace that did not fail for the end of the old ones. Thinning also keeps abandoned callees.

**Fix.** The command asks the store's own rule.

**Cost.** None.

**Test.** `abandoned_callees_are_among_the_old_traces_too`.
