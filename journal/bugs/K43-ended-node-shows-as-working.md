# K43: an ended node showed as `working`

**Found by** an independent tester (a model).

**How it showed.** A script restarted each node with a broken file and waited for `working`, as the docs say. The wait passed at once, and the cluster stopped.

**Cause.** A node's state was that of its last pulse for 1.5 s, although the same status had just failed to reach it.

**Fix.** A worker that gives the status no answer is shown as `down`.

**Test.** `a_node_that_has_just_ended_is_not_shown_as_working`.

**Cost.** A node that is too slow to answer, or that only the asked node cannot reach, shows as `down` in that status.
