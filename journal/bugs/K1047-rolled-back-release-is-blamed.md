# K1047: a version that was rolled back was blamed

**Found by** an independent tester (a model).

**How it showed.** A canary of 2.0 had been gone for a minute when 1.0 began to fail. The page said that it "began soon after shop version 2.0 was released".

**Cause.** Only the release's time was checked. A canary's end is no release of its own, since the old version never stopped.

**Fix.** The culprit's release, or its caller's, is named only if that version served in the 20 s before the onset or at it, or if no version did.

**Cost.** One small read for a verdict that has a release.

**Test.** `a_canary_that_was_taken_back_before_the_trouble_is_not_pointed_at`.
