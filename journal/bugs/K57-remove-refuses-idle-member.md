# K57: `remove` did not know a node that had never worked

**Found by** an independent tester (a model).

**How it showed.** It said that the catalog does not know the node.

**Cause.** A drain needs an entry in the roster.

**Fix.** A member with no entry and no needed copy is removed without a drain.

**Test.** None in the project yet; the tester's script passes.

**Cost and limits.** None seen.
