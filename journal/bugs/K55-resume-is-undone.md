# K55: a waiting `remove` undid `resume`

**Found by** an independent tester (a model).

**How it showed.** The node was removed within 15 s of the resume.

**Cause.** The command polled by giving its order again.

**Fix.** It polls with `FinishDrain`, which fails once the node no longer drains.

**Test.** None in the project yet; the tester's script passes.

**Cost and limits.** Waiting needs one node of this release.
