# A64: a caller's release was not considered

**Found by** a reading of this journal (by a model).

**How it showed.** A new version of `web` sent heavier queries. The verdict named the database, and no release.

**Cause.** Only the culprit's own releases were read.

**Fix.** If it has none and its trouble is not confined, the detail names a direct caller's release of the minute before. `release` stays the culprit's own, as documented.

**Test.** `a_callers_release_that_slows_its_callee_is_told`.

**Cost.** One more read of the versions' roll-ups for such a verdict.
