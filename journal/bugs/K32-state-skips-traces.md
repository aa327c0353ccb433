# K32: `--state` with a relative `--until` skipped traces for good

**Found by** an independent tester (a model), on `5935a2f`.

**How it showed.** Runs on a timer with `--until 10s` never sent about 21,800 of 35,351 spans, and each exited 0.

**Cause.** A cursor is a place in the order of commits, and passes what the filters leave out. The state file kept `since` alone, so a later run with a wider filter began behind traces that it wanted.

**Fix.** The file keeps all filters, and a run with others is refused, as is a relative `--until`, before anything is sent. A file of an earlier release takes the filters of its next run.

**Considered.** Fixing `until` at the first run, like `since`: every later run would send nothing new and exit 0, which is the same silent loss. Stopping the cursor at the first trace that is too young: commits are not in order of start, so one long request would hold everything, and later traces would be sent twice.

**Test.** `a_saved_place_is_never_used_with_filters_that_would_skip_traces`.
