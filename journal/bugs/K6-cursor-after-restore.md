# K6: after a restore, an old cursor skipped traces

**Found by** an independent tester (a model).

**How it showed.** A follower's cursor lay beyond the backup. The restored cluster used those sequence numbers again, and the follower never got their traces.

**Cause.** A cursor was only a number in a sequence that a restore winds back.

**Fix.** A cursor carries its time, and the table remembers when it stood still. A cursor that is dated within a standstill comes from a lost history, so it goes
back to where the backup ended, and the page says `Reqpath-Rewound`.

**Cost and limits.** The table keeps its 256 longest standstills. A trace that became final after the backup may come again with the same id and other contents: its id
follows from its root, and the restored cluster knows nothing of the first one. The follower is told so.

**Test.** `a_cursor_from_an_undone_history_skips_nothing`.

**Two restores.** An independent tester (a model) restored an older backup and then a newer one. A cursor from between them skipped 378 traces, untold, since it was taken to share all of the newer backup's history. A cursor
now also holds how many commits its table had. If that is fewer than the backup's, though the cursor is later, it goes back to the very start
(`a_cursor_from_a_restore_of_an_older_backup_skips_nothing`). **Left:** if the first restored cluster made more commits than lay between the backups, the follower is told of a restore but goes back too little
(`known_issue_nor_does_one_that_had_come_further_than_the_newer_backup`). An exact answer needs all of the giver's standstills in the cursor; going back to the start after every restore would resend all that is kept.

The first form of that fix took a cursor from before clocks were set back for a later one, and the simulation's clock tests caught it. "Later" now means later than any time that the table has reached.

**An earlier clock (open).** An independent tester (a model) restored a backup on a machine whose clock showed a time before the follower's last page, and 528 of 1,200 traces were skipped, untold. The cursor lies in no standstill.
`known_issue_nor_does_one_that_is_dated_after_the_restored_clusters_clocks` is expected to fail. The idea of all three tries was that a cursor later than any time that the table has reached goes back to the very start.

| Try | What happened |
| --- | --- |
| As it stands | Nothing: the day that stands for an unmeasured outage counted as reached |
| The end of a standstill is not reached (`381f57f`) | The simulation's clock tests caught a sound cursor being rewound. Another tester showed a running follower getting every stored trace again in 3 of 8 ordinary restores, and in 2 of 8 mere reboots onto a clock 3 s earlier |
| Only the end of one of about a day is not (`1e73055`) | That mends what the simulation caught, and by reading neither of the tester's cases |

The window before a restored cluster's first pulse, which had been judged to be milliseconds, is just where a follower that keeps retrying lands. The fix was undone, as that is far more common than the bug. A sound one
needs the node's own time in the decision and no cursor dated by the made-up day, and would still miss a follower that stays away until the new clock has passed its cursor.
