# Leads on the cluster

| Lead | Result |
| --- | --- |
| L9 | Real, and [mended](L9-announcement-lacks-a-pause.md) |
| L11, WB7, WB8 | Open. Each is [two truths with the same evidence](../coverage.md#two-truths-with-the-same-evidence). Two rules were weighed on paper. Doubting for any silent idle host would mark every user's request for 2 minutes. Doubting for a dead one would mark new connections to databases for an hour |
| 153 parted callees in a storm on one core | Not repeated. A script on starved cores parted 338 with the same reasons, after a cut from which agents returned over several seconds. The horizon waits 3 s for the last, which is [K242](K242-cut-of-all-agents.md)'s limit and the likeliest cause of both |
| L3, L7, L8 | Not tried, for want of time |
| A69 | Not tried. A shorter wait would give up a checkpoint that a node may still bring back |
