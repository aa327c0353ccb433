# A cut of all agents for about 10 s sealed traces in pieces

**Found by** an independent tester (a model), who also guessed the first cause.

**How it showed.** No agent reached three sound nodes for 9.5 to 10 s, and all returned within 1.5 s. In 6 of 7 rounds at 10 s, 22 to 77 calls of about 600 requests were parted from their stored callees. Cuts of 8 and 12 s passed.
In the simulation, with agents that return within 1 s, cuts of 7, 8, 9, 9.5, 10, 11 and 12 s left 0, 11, 20, 92, 215, 0 and 0 traces in pieces.

**Causes.**
1. A span that came just after its deadline got a new one, but one that came just before kept it. It passed before the next agent was back.
2. A backlog is overdue from 10 s on. So the first agents to return were linked at once, while the later ones were held for 3 s to let others gather.

**Test.** `known_issue_a_cut_of_about_ten_seconds_leaves_traces_whole`.
