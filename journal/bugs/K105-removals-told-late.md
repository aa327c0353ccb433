# K105: a search lacked traces that had just expired, and did not say so

**Found by** an independent tester (a model). Under a retention of 20 s, some searches lacked traces and had no note.

**Cause.** The note came from a cached status, taken before the search.

**Fix.** The search, the overview and the map ask the node's own catalog after their reading.

**Test.** `removals_since_the_last_status_are_told`, and `what_retention_removes_during_a_read_is_told`, in which the read itself moves retention on, so that it needs no luck.

**Cost and limits.** One look at the catalog for each answer.
