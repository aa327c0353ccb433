# K627: a cut of all agents parts the requests of namesakes

**Found by** an independent tester (a model). It is open.

**How it shows.** After cuts of 18 s, 14 to 33 requests are parted from their stored callers. All are marked.

**Cause.** A host's batches are linked in the order of their arrival. One agent's backlog comes before the other's, which is then over 6.5 s behind and taken for gone.

**Weighed, and not built.** Linking in the order of the cuts: receipts, given-up calls and former clocks rely on the order of ordinals. A linker for each agent: progress, clocks and addresses go by the host's name.

**Test.** `known_issue_clashing_agents_whose_backlogs_come_one_after_the_other_keep_their_requests_whole`.
