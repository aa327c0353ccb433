# K109: `export --since 5s` from `view` wrote nothing

**Found by** an independent tester (a model), on `5935a2f`.

**How it showed.** `search` found 313 traces with the same words, and `export` none, with exit 0.

**Cause.** The command counted back from its own clock, and the server from its own present: for `view`, the newest trace.

**Fix.** With a relative time, the command first asks the server for an empty search, whose period ends at the server's present, and fixes its times by that. A new field in the page was the other choice, but `--state` has to save `since` before the first page.

**Test.** `relative_times_count_back_from_the_servers_present`.
