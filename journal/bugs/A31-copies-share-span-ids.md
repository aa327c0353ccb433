# A31: copies of a machine share span ids

**Found by** reading.

**How it shows.** A capture numbers its spans in order, so each copy of a snapshot goes on with the same numbers. After a real revert 3 to 85 ids had two spans each. Traces' ids differed, and no span was lost for it.

**Mended.** At its first answer a copy draws new ids. It took them from a generator whose state is in the snapshot too, so two copies of one snapshot could draw the same and share ids for good.
It now draws them from the nanosecond at which it learns. That was not shown on real machines. The test is in `capture/src/tracker/tests.rs`.

**Left.** The ids before that answer: `known_issue_it_knows_that_before_its_first_batch`. Until then no clock and no answer tells a copy from its original.

**Tried.** Only thought through. Ids that are wholly random cost about 6 bytes a span, a quarter of a batch. A skip by the clock at each cut costs less, but leaves the ids of one batch shared.
