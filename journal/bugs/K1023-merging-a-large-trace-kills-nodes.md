# K1023: merging one large trace from an SDK was a crash loop

**Found by** an independent tester (a model).

**How it showed.** One trace came in 17 batches of 15.5 MB. Idle nodes of 256 MiB were then killed 22 times in a minute.

**Cause.** A request's spans of one trace were one entry, and so one page. A merge held an unpacked page of each of its 16 inputs.

**Fix.** Entries end at the size of a page. That alone would leave a cluster that already holds such parcels in its loop, so pages are read as streams: a merge holds one unpacked entry, and a look-up only those that it gives.
The output was unbounded too. What repeats within each input's pages, as a resource does, may not once they are shuffled together. A merge that passes 32 MiB now starts again with half of its inputs.
A merge that fails no longer holds up that node's others.

**Cost.** Such a merge is done up to five times. A merge holds at most 32 MiB of inputs, 32 MiB of output and one entry.

**Tests.** `a_merge_unpacks_one_large_entry_at_a_time`, `a_merge_takes_fewer_inputs_if_they_pack_worse_together` and `a_large_trace_is_cut_into_entries_of_about_a_page`.
