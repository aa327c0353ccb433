# A `--state` that was a link lost its place

**Found by** an independent tester (a model).

**How it showed.** The link was replaced by a plain file. A later run through another link to the same target sent the spans again, and two runs could pass each other's lock.

**Cause.** The state is saved by renaming a new file over it.

**Fix.** Links are followed first, also to a file that does not exist yet, which `canonicalize` cannot do.

**Cost and limits.** None.

**Test.** `a_state_that_is_a_link_is_kept_in_its_target`.
