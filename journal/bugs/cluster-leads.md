# Leads on the cluster

| Lead | Result |
| --- | --- |
| L9 | Real, and [mended](L9-announcement-lacks-a-pause.md) |
| L11, WB7, WB8 | Open. Each is [two truths with the same evidence](../coverage.md#two-truths-with-the-same-evidence). Two rules were weighed on paper. Doubting for any silent idle host would mark every user's request for 2 minutes. Doubting for a dead one would mark new connections to databases for an hour |
| 153 parted callees in a storm on one core | Not repeated. A script on starved cores parted 338 with the same reasons, after a cut from which agents returned over several seconds. The horizon waits 3 s for the last, which is [K242](K242-cut-of-all-agents.md)'s limit and the likeliest cause of both |
| L3, L7, L8 | Not tried, for want of time |
| A69 | [Mended](../lost-checkpoints.md#who-needs-to-wait) for the hosts that have no span in the checkpoint |

## Tried on real processes

On `6edc8c6e`, on a machine with up to five times more work than cores. A judge held what was shipped and every answer against the promises.

| Lead | Result |
| --- | --- |
| Drains of living nodes among six, under load | Two runs of about 2 minutes: 5 drains alone, and 9 amid 5 kills and pauses. All 139,716 and 122,523 spans were stored once, and the judge found nothing |
| The first run's control, with no drain | 10 callees said `caller_missing` of stored calls, in about the load's first second, while the machine was fullest. Not traced. [K673](K673-loose-anchors-vouch-too-far.md) showed in the same way |
| Callees say `caller_missing` after an agent was held for 7 s | Repeated: 21 in eight such holds. Each also said `agent_silent` or `agent_late` of the held host, whose call was sent after the wait was over. So the reason was true when the trace became final. All 138,830 spans were stored once |
| A flipped bit in a spool's last frame, after a kill | Once in its header, twice in its body and once in its trailer. Each span was stored or counted as `agent_crashed`, once |
| The loss of a spool's last file | The same, twice with its only file and twice with the last of several. `spans_of_a_flipped_last_frame_or_a_lost_last_file_are_counted_once` covers both leads. Its lost file had shipped nothing, since its stand-in for the cluster takes nothing off a count |
| One spool passes between releases, by kills and stops, with a backlog | Two runs with all five programs between them, at levels 4 and 3: 27,600 and 27,900 spans, each stored once. `the_spool_and_tally_of_each_release_open_whole` has real files of each |

An independent tester (a model) ran these on `81cfe257`, once or twice each.

| Lead | Result |
| --- | --- |
| Nodes' certificates | Those from an authority of `5aeb9ab` were accepted through two rotations, by curl, strict OpenSSL, Java, Node and earlier releases |
| An OTLP exporter that is killed at random | No span was missing, and some came twice, as documented. A kill can leave a temporary file beside its state |
