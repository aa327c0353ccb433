# K672: a search lacks a call that waits for an open request, and does not say so (open)

**Found by** an independent tester (a model), with requests of up to a minute and three nodes on one core.

**How it showed.** 2 of 1,178 searches, and 14 in a second run, lacked traces that had ended 13 to 68 s before, with no warning. Most came later as `parent_not_found` and `late`.
With the nodes on shared, busy cores it was 0 and 1 in two runs. In the first, three such calls came after 10 to 12 s.

**Cause.** From reading: a call stays with the matcher while an open request may have made it. If it is then let go, it becomes a trace that was due long before. Until then nothing tells it from a call that will be in its request's tree, and is not due.

**Tried.** Only thought through: a warning whenever a span is unsealed after 10 s. Every search of the present would then be partial wherever one request is long.
A fix must tell the status which of the held calls the matcher is unsure of.

**Test.** None yet.
