# K103: an export of failed traces was falsely told that it was overtaken

**Found by** two independent testers (models), on `5935a2f`.

**How it showed.** `export --failed --state`, run less often than `retention.all`, exited 1 with none of 1,199 spans missing.

**Cause.** `has_overtaken` did not know the filter, so any thinning ahead of the cursor counted, though thinning keeps every failed trace.

**Fix.** In `75fc320`: thinning does not count for a filter that implies a failure. Both finders' scripts pass.

**Test.** `store/src/tests/retention.rs` requires that such a page is not overtaken by thinning, and that an unfiltered one is.
