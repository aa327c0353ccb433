# K6: after a restore, an old cursor skipped traces

**Found by** an independent tester (a model).

**How it showed.** A follower's cursor lay beyond the backup. The restored cluster used those sequence numbers again, and the follower never got their traces.

**Cause.** A cursor was only a number in a sequence that a restore winds back.

**Fix.** The table's history is a list of legs. One begins whenever a node joins, and whenever the table's time goes back or leaps by 3 s, as after a snapshot with memory. It is named by that nanosecond. A cursor lists up to 16 legs of
its own history, each with its end. Two histories that share a leg are the same up to the earlier of its two ends, so the cursor goes back there and the page says `Reqpath-Rewound`. If they share none, it goes back to the table's first leg.
A cursor that was never in a lost history always has its newest leg in the table, and stays where it is.

**Tried first: dates.** A cursor carried its time, and the table remembered when it had stood still. That mended the script, and independent testers (models) then broke it twice.

| Case | Skipped | What was tried |
| --- | --- | --- |
| An older backup is restored, then a newer one | 378 traces | The cursor also held its table's count of commits. That failed if the first restored cluster outran the second backup |
| The restored machine's clock is before the follower's last page | 528 of 1,200 | A cursor later than any time that the table had reached went back to the start (`381f57f`, `1e73055`). A running follower then got every trace again in 3 of 8 ordinary restores and 2 of 8 reboots, so it was undone |

Each patch guessed at history from clocks. The mistake was to use times for their order; legs use them only as names.

**What the next tester found.** At first all that came before a table's first leg was taken as shared. An upgrade that was undone with its backup, and made again later, then skipped 1,237 of 3,800 traces. An earlier release's commits are now a
leg of their own, whose end each history states.

**Considered.** A leg for each Raft leader is as exact, but needs a hook in the consensus, and misses a snapshot with memory. Listing the 16 newest legs would lose the backup's leg in one rolling restart of a large cluster, so the cursor lists
those that are longest for their age. Dropping legs that made no commit would let nodes that replayed an earlier release's log from different snapshots disagree on the newest.

**Cost and limits.** A cursor has up to about 300 characters. If the backup's leg is not among its 16, the follower goes further back than it need, and is told. The table keeps 4,096 legs. A cursor of an earlier release is taken on trust once. A trace
that became final after the backup may come again with the same id and other contents: its id follows from its root, and the restored cluster knows nothing of the first one. The follower is told so.

**Tests.** `a_cursor_from_an_undone_history_skips_nothing` and its neighbours, two of which were expected to fail until this fix. `after_any_restores_a_cursor_skips_nothing_and_without_one_repeats_nothing` holds about 45,000 pairs of histories against each other.
