# Late looks

**The problem.** The watch looked only at the last 12 to 22 s, and now and then at two minutes. An outage was missed if looks were slow, no node led, or its traces came late ([K1031](bugs/K1031-slow-looks-miss-an-outage.md)).

| Option | What speaks against it |
| --- | --- |
| One cursor that replays the usual looks in their order | Looks that take longer than their spacing never catch up. After an hour with no leader, an outage of the present waits behind 1,800 rounds |
| Widening the look at the present back to the last one | A hiccup is told from an incident by outlasting the period, so it would page. A day's gap would have steps of an hour |
| A cursor that waits for the latest agent | A large fleet always has a dead one, which would hold all late looks up for as long as it is awaited |
| **A set of owed steps, beside the unchanged looks at the present** | Chosen. It needs rules for harm that one look sees whole, and for not telling anything twice |

These were weighed by reasoning, and only the last was built.

**What is owed.** Each round notes the steps for which traces have come since the last: by the cluster's lag, and by the watermark of each late or silent agent. Two looks at the present settle a step.
One that slips out of them first is owed. The catalog keeps only the oldest such time, so a next leader may judge some steps again. Harm that overlaps an incident of its service is not told twice.

**A wrong first try.** An incident that a late look had found was followed with one look from its harm to the present. That joined an outage from second 100 to 120 with another from 300 to 330, and dated the end at 350.
It is now followed in its own time, 40 s each round, and late looks wait for it. The same carries an open incident through a time with no leader.

**On real processes.** One service failed from second 45 to 65, and another was slow from 50 to 85. From second 35 on, for 150 to 180 s, the only node was stopped, all three were killed, or the agents were cut off.
Each time both were declared, 6 to 15 s after the return, with their starts right to a second. Their ends were dated right too, once linking had caught up.
At first an agent's steps waited until all that it had shipped was sealed, and so for the whole backlog. They are now due as soon as linking has passed them.

**What an independent tester (a model) found.** Two hiccups in one late look passed for three steps of harm, which must now be neighbours. An outage that was shipped late was dropped if its service had a warning, which it now makes critical.
Of six brief outages at once some were never told, since each declaration reset all suspicions. Only an end does that now.

**Limits.** A late look does not know what was open at the time. An earlier bout of a service that has an incident now gets none of its own.
