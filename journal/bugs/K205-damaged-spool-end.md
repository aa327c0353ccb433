# K205: damage at a spool's end left synced spans in no count

**Found by** an independent tester (a model).

**How it showed.** An agent with a backlog was killed, and the end of its file zeroed. 147 of 400 spans were neither stored nor counted.

**Cause.** A stream's counts come from its last sound frame. The tally knew of the later spans, but had them as accounted for.

**Fix.** The tally also holds the stream's id and its count at the last sync. Files that show less are damaged, and the difference is counted in that stream, as `agent_crashed`.
If no frame is left, the stream is made again from its id. The cluster takes off what had been shipped, as it does for an old copy of a disk.

**Not taken.** Comparing with `accounted`, which is also ahead of the files where a failing disk's batches were shipped from memory. Counting in the new stream, where the cluster cannot take anything off.

**A near miss.** The new part's checksum first covered the old part with its CRC. That sum is constant, so an earlier release's write would not have outdated the new part. It now covers the fields alone.

**Test.** `spans_of_a_spools_damaged_end_are_counted_once`.

**Cost.** `tally.v1` has 20 more bytes, which earlier releases pass over.

**Left.** The tally is not synced. After a power loss together with such damage, it may be older than the lost frames.

**Later.** After a power loss the tally could be 30 s old, so damage to that much of the spool's end was still in no count. It is now synced with each batch while over two wait, unless the disk is slow.
A prompt agent pays nothing, since its nodes have its counts. The test is `the_tally_of_a_backlog_is_synced_and_that_of_a_prompt_agent_is_not`; no real machine lost power.
