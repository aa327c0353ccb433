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

**Streams that roll over: tried and taken back.** Two cases were found by reading, and then shown by tests. A copy whose first new batch opens a stream that overtakes its backlog is no branch yet, and keeps its ids.
And a salted request that is open as its stream rolls over ends under its old id. The attempt salted whichever machine was heard second: the one that overtakes a stream which has gone on, or the one that goes on in a stream which was overtaken.
A stream inherited the salted times of the one before when that one's parting came. That can be after its own first batches, but only the backlog pipeline seals what began before those, and it waits for the parting.

| Option | Outcome |
| --- | --- |
| Take a stream for a copy's if the cluster has batches that its agent calls unsent (`34347a43`) | Wrong. After a write-off, lone agents met that test in seeds 95,550,000 and 95,550,150, and 1,700 spans changed their ids in each |
| Count only a batch in the parting's place or beyond (`62dbf0fc`) | Both tests passed, but it was still wrong. In seeds 95,550,400 and 95,550,751 it salted the spans of agents that were no copies, after their disks had gone back during a backlog. `f84effea` took both commits back, and those seeds pass |
| Salt the start of every stream that overtakes | On paper. It needs no detection, but changes ids and costs evidence in every ordinary catch-up |
| The agent draws new ids as it rolls over | On paper. The spans of the batch that it rolls over with have theirs already |

**Left.** Those two cases. And by reading, a call that names a salted request of an earlier batch, which had ended by then, is linked without that evidence.

**Tests.** `spans_that_were_in_no_batch_at_a_snapshot_are_stored_and_counted_once` now also asks that no two spans share an id, and `calls_name_their_requests_by_the_new_ids`.
They replace a test that asked the agent to know before its first answer, which it cannot.
`known_issue_copies_share_no_id_though_ones_first_new_batch_overtakes_its_backlog` and `known_issue_copies_share_no_id_though_a_request_is_open_as_ones_stream_rolls_over` show the two open cases. Each tries three orders of shipping.
