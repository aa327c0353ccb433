# A route that moved to a like name kept the all-clear, whatever became of it

**Found by** an independent tester (a model).

**How it showed.** A front end lost its `/api` prefix, so its requests got a static page in 0.2 ms and all calls to `orders` stopped: calm and sure in 9 of 9 looks. So was a new version that took five times as long.

**Cause.** Our fix for harmless releases took a like name as proof of the same work.

**Fix.** Such an heir may take at most twice as long, and no less than a tenth.

**Left.** A useless page that takes over a tenth as long still passes. A new version's stalls were [mended later](new-version-stalls.md).

**Test.** `a_route_that_lives_on_under_a_new_version_or_verb_is_calm`.
