# A job's heavy queries hide that they slow the users' down

- **Found by:** the fixer, in an independent tester's (a model's) generated incident, once [a past period](past-period-is-accused.md) was no longer judged by what came after it.
- **How it showed:** `calm` 30 s after a batch job had made every query of the users twelve times slower. Two minutes in, only `UPDATE` was seen to be slower.
- **Cause:** a rise in the mean of the requests' spans was held against the spread of all that method's spans, which the job's own had made wide.
- **Fix:** where some spans are outside requests, a typical span that has clearly doubled will do as well, if the place's own time explains half of that.
- **Tried:** nothing else. The requests' own spread would take a new figure in the roll-ups.
- **Cost:** none measured.
- **Test:** `a_jobs_heavy_queries_hide_no_slowdown_of_the_users_own` in `crates/3-serve/api/tests/api/all_clear.rs`, seen to fail first.
