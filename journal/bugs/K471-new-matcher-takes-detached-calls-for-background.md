# K471: a new matcher takes detached calls for sure background work (open)

**Found by** the fault judge, once it checked `caused_by`.

**How it showed.** With no fault, in a run's first 10 s, up to 9 calls that outlived their requests were complete, rated 0.99 or more, and had no cause. About one seed in seven had this.

**Cause.** Not traced, and no fix was tried. Other changes to the matcher have made it rarer: of 17 seeds that showed it, 3 still do.

**Test.** `known_issue_a_new_matcher_takes_no_detached_call_for_sure_background_work` has those three.
