# K99: while a backlog is linked, its time reads as "nothing failed"

- **Found by:** an independent tester (a model).
- **How it showed:** after agents were cut off for 60 s, a search found 0 of 1,699 failed traces and gave no warning,
  while 3.9 million spans were pending and the lag was 2 to 3 s.
- **Cause:** the lag was the horizon's age, and the horizon had passed the cut. Agents count as prompt once they have shipped.
- **Fix:** the lag is also at least the age of the oldest overdue batch that is not wholly sealed. `coverage`, the
  all-clear and `ReqpathLagging` all go by the lag. Checkpoints keep each batch's cut, so a next owner counts it too,
  as does the node that works out the books while the owner is away.
- **Test:** `a_backlog_behind_the_horizon_counts_as_lag_until_it_is_sealed` in `crates/2-trace/pipeline/src/books/tests.rs`.
- **Cost:** one host's backlog shows as the cluster's lag. Batches less than 10 s behind the horizon are not counted.
