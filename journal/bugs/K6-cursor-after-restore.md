# K6: after a restore, an old cursor skipped traces

**Found by** an independent tester (a model).

**How it showed.** A follower's cursor lay beyond the backup. The restored cluster used those sequence numbers again, and the follower never got their traces.

**Cause.** A cursor was only a number in a sequence that a restore winds back.

**Fix.** A cursor carries its time, and the table remembers when it stood still. A cursor that is dated within a standstill comes from a lost history, so it goes
back to where the backup ended, and the page says `Reqpath-Rewound`.

**Cost and limits.** The table keeps its 256 longest standstills. A trace that became final after the backup may come again with the same id and other contents: its id
follows from its root, and the restored cluster knows nothing of the first one. The follower is told so.

**Test.** `a_cursor_from_an_undone_history_skips_nothing`.
