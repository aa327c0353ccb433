# K675: sealing slowed in a burst

**Found by** `.ci/run`, in the fault simulation.

**How it showed.** In seconds 30 to 40 of a threefold burst, 2,857 spans a second were sealed, where the test wants 3,350. The judge found no breach, and the backlog drained by second 80.

**Cause.** The test passed at `a17145a3` and failed at `81cfe257`, but any change of bytes moves its figure by over 1,000: one more field in a rare message gave 4,467. So no commit was singled out.
The weakness is older. A slice opened at about second 30 and the main lanes rested, but packs, commits, steps and checkpoints became larger only with the first skip, 7 s later.
Until then storing and consensus alone filled the slowest seat, which linked about 1 s of traffic in those 7 while the others waited for it.

| Counted as an overload | Spans a second in seconds 30 to 40, seeds 1 to 3 |
| --- | --- |
| From the first skip, as before | 4,467, 2,419, 3,570 |
| Once the express lane is a second further behind than it began | 4,699, 3,393, 4,037 |
| From the slice's start | 4,743, 4,712, 4,527 |

**Fix.** The last row, but only for a slice that opens because linking loses ground. A catch-up after an outage is as it was.

**Cost.** In an overload's first 7 s, acknowledgements and traces take about 0.3 s longer, and checkpoints are 10 s apart, as they were in the rest of it.

**Tests.** `a_burst_that_fills_the_processors_leaves_a_backlog_that_drains`, unchanged, and `a_live_window_for_a_pipeline_that_loses_ground_is_an_overload_from_its_start_and_one_for_an_outage_is_not`.
