# K726: `compare` found no difference in a release that failed a route

**Found by** an independent tester (a model). `1cf00ac1` did the same.

**How it showed.** A release failed 30% of `POST /orders`. `compare release` and `compare label` took the busier `GET /prices`, and said "No call differs by more than chance".

**Cause.** Entries were ranked by their requests alone. And a consumer counted as a request, so it outranked users who have an agent.

**Fix.** The other set is surveyed too. Entries that fail more come first, then those that are slower, and then those that are better, each by the test that the calls get. Messages rank with background work.

**Test.** `a_release_is_compared_at_the_entry_that_it_changed_though_another_is_busier`. On the tester's live shop both commands then found the failures.

**Cost.** One more sample of 2,000 summaries. By arithmetic, an entry needs about 2% of the requests for 30% of failures to show in it. One that only makes other calls, in the same time, is not preferred.
