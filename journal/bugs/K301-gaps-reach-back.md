# K301: a search lacked requests, and warned of nothing

**Found by** an independent tester (a model).

**How it showed.** A search found 0 of 48 requests of 20 s while their agents were silent, 0 of 27 after a write-off, and 53 of 300 after `retire-host`. `partial_because` was empty.

**Cause.** A request is dated by its start, but four different tests let a gap reach back 10 s or not at all. And a write-off and a retirement counted their losses without a period.

**Fix.** `Pulse::touches` is the one test for lags, silences and losses. The node that takes a batch notes the age of its oldest open span, and the host's book keeps
those times until they are sealed, or for as long as a loss that cut them off. A written-off span leaves its batch's period. A retired host's backlog is a loss until the host is heard again.

| Weighed on paper | Why not |
| --- | --- |
| Let every gap reach back 15 minutes | Each restart of an agent would mark a quarter of an hour for good |
| Go by the longest stored request | Blind when requests first begin to hang |
| Ask the linkers what is open | They forget it when the agent falls silent |

**Tests.** `a_gap_reaches_back_to_the_oldest_request_that_was_open_and_no_further`, and `books/tests/periods.rs`.

**Cost.** An optional field in packs, checkpoints and the status, which the earlier release skips. On a host with a long-lived stream a gap marks up to 15 minutes before it.
So a past loss only marks that earlier time as partial. It withholds the all-clear by its own length, as before.

**Left.** Spans that are missing before the first batch that a book knows have no period: those of a host that is newer than a restored backup.
A lost checkpoint looks the same while little or nothing is gone (K207), so that must be mended first.

**Later.** Spans that were missing before a host's first known batch had no period, as after a restore from a backup that is older than the host. They are now dated from that backup, or from the host's first contact if
only its first packs were lost. The test is `spans_that_are_missing_before_a_hosts_first_known_batch_are_dated_from_the_backup`.
