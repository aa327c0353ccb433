# K1084: 64 workers of nginx get the agent killed for memory

**Found by** an independent tester (a model), with the agent in its unit's 256 MiB.

**How it showed.** At 4,000 requests a second the kernel killed the agent after 57 s. The same traffic through two workers took 109 MiB.

**Cause.** Each process has some fifty tables for finding parents, and each was bounded for itself. Those of things whose end no event shows fill up to their bound, some MiB for each process, and nothing bounded the sum.

**Fix.** The tables charge their bytes to one budget of 32 MiB (`observed/parents/budget.rs`). Over it, all keep the same smaller share of their size, but always what they used in the last second.
Idle processes never shrink, so at 80 MiB the idlest are forgotten, and prove their rules anew.

| Option | Outcome |
| --- | --- |
| Divide each bound by the number of processes | Not built. A Java pool of 500 threads beside many small workers would forget its own threads |
| Forget whole processes alone | Not built. Each of 64 workers would lose its proof every half minute |
| A budget of 40 MiB, steps of a tenth, and forgetting at 60 | Failed the test. Like workers fill their tables in step, so all doubled at once, and processes were forgotten before the share had fallen |

**After.** The tester's script: the agent lives through 2.7 million spans, flat at 145 MiB, with a peak of 151.

**Cost.** On such a host a call that comes seconds after its response may no longer be counted against its request. Two or three very busy processes can reach the budget too.

**Test.** `hundreds_of_busy_processes_share_one_budget_and_keep_their_links`, with 300 processes.
