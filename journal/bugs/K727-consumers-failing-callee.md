# K727: nobody was named when all of a consumer's calls failed

**Found by** an independent tester (a model). `1cf00ac1` did the same.

**How it showed.** Every call of a consumer got 503, and it went on to its next message. The overview was calm after 10 s, and named nobody through 40 s.

**Cause.** Failed calls that no user feels were summed over all of a callee's callers, and had to be nearly all. Its other caller was served well.

**Fix.** Each consumer's calls are also judged by themselves.

**Not chosen.** Doing so for every caller. Requests show whether they need a call, and one caller's optional calls would then name their callee.

**Test.** `a_callee_that_fails_all_of_a_consumers_calls_is_named_though_it_serves_others_well`. With the tester's live consumer of a Redis list, the callee was then surely named after 10 s.
