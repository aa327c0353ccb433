# K51: a filtered export never passed a large segment on a slow store

**Found by** an independent tester (a model), on `5935a2f`.

**How it showed.** With 50 ms for each request to the store, `export --failed` got about 150 of 1,219 traces and then 503 for a minute.

**Cause.** A task has 4 s. A segment that was not finished by then counted as unread, and what had been read of it was thrown away, so each try ended alike.

**Fix.** A segment is read in the cursor's order, so what came of it is a run without a gap. The page now ends after the last such trace. Each read's traces are added to the outcome at once, not a page of rows at a time, so one read is enough to advance.

**Not done.** Reading ahead, which would only make it faster.

**Test.** `each_page_keeps_what_was_read_before_the_time_ran_out`.
