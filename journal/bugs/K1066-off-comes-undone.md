# K1066, K1068: a host captures though its capture is off, or strands its backlog

**Found by** an independent tester (a model), in four scenes with live agents.

| How it showed | Cause | Fix |
| --- | --- | --- |
| After a restart, while the API server answered 503, a zone with `capture = false` gave 700 spans in 15 s | The agent checked in with no zone, was told that no set applies, and overwrote its saved ones | Until Kubernetes answers, the zone is that of the saved sets |
| With a hung disk the agent went on capturing, and stopped checking in | It synced the sets before it applied them | They are saved on a thread of their own |
| At 1.5 Mbit/s, with 440 KiB of routes, a switch never arrived | All sets came in one answer, which had to be whole in 2 s | An answer has 16 KiB of new texts, the shortest first. The rest is fetched beside the check-ins |
| `capture = false` left 35,000 of 48,000 spans in the spool, and the host `silent` (K1068) | The shipper ended with the capture | A shipper runs while the capture is off |

A limit on stalls in place of the 2 s would have brought large rules through, but a switch would have waited behind them, for most of a minute on a bad link.
Not checking in until the zone is known would have kept every other switch out during the API server's outage.

**Left.** A switch inside a large set comes only with that set. A zone's first set is missed while the API server is down after a restart. A crash within moments of a change can come before the change is saved, and the next check-in mends that.

**Cost.** One more field each way in a check-in. A node of the earlier release ignores it, and sends everything.

**Tests.** `a_switch_waits_for_no_large_set_and_none_comes_undone_meanwhile`. The testers' scenes cover the hung disk and the backlog.

**The fix's tester** (a model) moved `capture = false` from a small set into a large one, and 94 spans were captured: the small set went before the large one's text had come. No set is now taken away until every text is there. The test above moves a switch so.
