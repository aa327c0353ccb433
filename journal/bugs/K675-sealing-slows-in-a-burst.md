# K675: sealing slows in a burst

**Open, and not traced.**

**Found by** `.ci/run`, in the fault simulation.

**How it showed.** In seconds 30 to 40 of a threefold burst, 2,857 spans a second were sealed, where the test wants 3,350. The judge found no breach, and the backlog drained by second 80.

**Cause.** Unknown. The test passed at `a17145a3` and failed at `81cfe257`. The mends of clocks, reverts, namesakes and waiting fragments lie between them.

**Test.** `known_issue_a_burst_that_fills_the_processors_leaves_a_backlog_that_drains`, with its body unchanged.
