# Six wrong verdicts that the fixes to blame brought, and a false all-clear

- **Found by:** an independent tester (a model), who read those fixes. `5935a2f` had the first six right.

| How it showed | Cause | Fix |
| --- | --- | --- |
| An optional callee that began to fail during another's outage was named surely (after K82) | Its error was learned as fatal, and the real culprit's call taken for an error page's | A call that requests also make when they go well is not on the error path |
| A usual 404 beside a timeout was named surely (after K94) | Any rejection just before a timeout was taken to have cancelled it | Not one that requests usually go well with |
| New timeouts were excused by users who left another service (after K88) | One count of those users excused every timeout | The accused spans must themselves have been given up early |
| A callee whose quick 404s ended as it slowed was not named (after K81) | Every step with more errors than the least was left out of the usual | Only if the errors move the step's mean |
| A read-only replica was named for its dead primary (after K84) | An unavailable first attempt was always skipped | Only if requests get past it, or a proxy passed the last answer on |
| A database had "trouble on its network" when its cache went unused (after K85) | Any calls that moved were taken for a canary's, and the hedge was overwritten | They must be of one method, or go to a new callee. The hedge stays |
| `calm` while traffic tripled and 66% got 429 | Rejections on top of the usual answers were a scanner's | Not throttled ones |

- **Cost:** the walk learns from one good trace in 13, where it read none. A scraper that is throttled gives `unknown`.
- **Test:** one for each row, in `crates/3-serve/api/tests/api/culprits.rs`.
