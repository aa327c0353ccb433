# A period against last week, and who needs a route

Nothing took two periods, and a route's callers could be found only by counting a search's results, which missed a nightly job. Both now come from roll-ups, which last 14 days.

## Against

| Option | Against it |
| --- | --- |
| Give the verdict last week as its baseline | Its model assumes one run of steps, and dates a trouble's start. A week's drift would be blamed as an incident |
| **List the differences of two roll-ups, and leave the verdict alone** | It names no culprit: a slow callee changes every route above it |

An absence is the hard part, since a silent agent, retention and chance all make one. So a route counts as seen from either side, an unstored period lists nothing, and a partial one or a low rate makes a row unsure.
The thresholds for a change are guesses. They were tried only on made-up traffic, and not on a real week.

## A route's page

Roll-ups already keep spans apart by their trace's root, so a new kind of question only leaves that in. Its first reading has up to 30 steps, and the steps in which something was last seen are read again more finely, down to 10 s.

Teams were first to come from the instances' roll-ups. Those count served requests, and a job serves none, so each commit now notes its services' teams. Data from before that has none.

A caller is known by its own name for the route, since the roll-up of callees has no method. Adding one would cost a cell for each edge and method in every commit, so the requests that no caller explains are counted instead.

It was not timed over 14 days of the peak.
