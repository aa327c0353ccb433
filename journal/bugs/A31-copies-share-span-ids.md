# A31: copies of a machine share span ids

**Found by** reading.

**How it shows.** A capture numbers its spans in order, so each copy of a snapshot goes on with the same numbers. After a real revert 3 to 85 ids had two spans each. Traces' ids differed, and no span was lost for it.

**Mended.** At its first answer a copy draws new ids. It took them from a generator whose state is in the snapshot too, so two copies of one snapshot could draw the same and share ids for good.
It now draws them from the nanosecond at which it learns. That was not shown on real machines. The test is in `capture/src/tracker/tests.rs`.

**Before that answer** no clock and no answer tells a copy from its original. But the host's owner sees a branch begin, so it salts the ids of the spans that began after the branch's
last common cut, up to 2 s after the branch was first heard (`books/salt.rs`). That needs feature level 5, since an earlier release would store a salted copy of a span again.

| Option | Outcome |
| --- | --- |
| Wholly random ids | On paper. About 6 bytes a span, a quarter of a batch |
| A skip by the clock at each cut | On paper. It leaves the ids of the first batch shared, and those are nearly all |
| Salt all of a branch's ids, by its stream | On paper. A request that was open at the snapshot would change its id, and copies would no longer be found |
| Salt once the copies are taken out | On paper. Announcements and the lookahead read batches before that, and would have other ids |
| **Salt as a batch is decoded, by each span's start** | **Chosen.** Every reader agrees with no shared state. The salt is its own inverse, so a span is known by the lesser of its two ids |

**Left,** by reading. A copy whose first new batch opens a stream that overtakes its backlog is no branch yet, and keeps its ids. A call that names a salted request of an earlier batch,
which had ended by then, is linked without that evidence. A salted request that is open as its stream rolls over ends under its old id.

**Tests.** `spans_that_were_in_no_batch_at_a_snapshot_are_stored_and_counted_once` now also asks that no two spans share an id, and `calls_name_their_requests_by_the_new_ids`.
They replace a test that asked the agent to know before its first answer, which it cannot.
