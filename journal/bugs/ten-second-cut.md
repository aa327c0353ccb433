# A cut of all agents for about 10 s sealed traces in pieces

**Found by** an independent tester (a model), who also guessed the first cause.

**How it showed.** No agent reached three sound nodes for 9.5 to 10 s, and all returned within 1.5 s. In 6 of 7 rounds at 10 s, 22 to 77 calls of about 600 requests were parted from their stored callees. Cuts of 8 and 12 s passed.
In the simulation, with agents that return within 1 s, cuts of 7, 8, 9, 9.5, 10, 11 and 12 s left 0, 11, 20, 92, 215, 0 and 0 traces in pieces.

**Causes.**
1. A span that came just after its deadline got a new one, but one that came just before kept it. It passed before the next agent was back.
2. A backlog is overdue from 10 s on. So the first agents to return were linked at once, while the later ones were held for 3 s to let others gather.

**Fix.** A span that comes over 3 s behind the horizon has at least 4.2 s left, and waits for the fronts as those with a new deadline do. A host gathers only for as long as its backlog is over 10 s, so a cut of 13 s or more is paced as before.

**Tried.** Traces in pieces after cuts of 9, 9.5 and 10 s, with a return within 1 s: 20, 92 and 215 before; 0, 20 and 50 with 3 s left; 0, 0 and 9 with 4.2 s left and the fix of [restart-after-a-cut](restart-after-a-cut.md).
The shorter gathering took those 9 to none, and with a return within 1.5 s it took 6 and 18 to none. A lower threshold for overdue batches was only thought through: it would hold a lone returning host for 3 s while others' deadlines pass.

**Cost.** If a span comes 3 to 7.2 s late and its other side never does, its trace is sealed up to 4.2 s later, and can be `late`. Spans that are linked again after a node's loss count too. A prompt span's deadline is unchanged.

**Test.** `a_cut_of_about_ten_seconds_leaves_traces_whole`. On real processes, with both fixes, the tester's script parted no call in four rounds.

**Left.** If the agents return over 2.8 s, cuts of 9.5 and 10 s leave 12 and 77 traces in pieces; 9, 10.5 and 11.5 s leave none. The first agents' newest spans look prompt, and to make those wait would let one late agent hold back prompt traces.
`known_issue_agents_that_return_from_ten_seconds_within_three_leave_traces_whole` shows it.
