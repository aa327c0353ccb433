# K762 and K763: sure traces of the wrong shape after dropped packets

**Found by** a developer (a model), from an independent tester's lead. **Both are open.** No fix was built: they were found too late to test one.

**How it showed.** A relay in Node served about 140 requests a second, with probes. Its agent was paused for 3 s, five times in each run.
In five runs, 3, 48, 3, 13 and 3 traces were complete and sure with two of their four spans. One run without probes had none, as few of its traces were sure.

| | What happens | Cause | A fix to try |
| --- | --- | --- | --- |
| K762 | A few calls, from the end of a gap, pass for sure background work. Their requests were dropped | By reading, `unseen_parent` marks a lone call only for a loss of its own process, and a drop is one of the whole host | Let a host's loss count too. A timer's calls would then be marked in every drop |
| K763 | In the runs with 48 and 13, requests lacked their calls for many seconds after a gap. In the one that was traced, those calls were on two kept connections, and had no end | See below | Give up a hole among the requests before a later one among the responses. Or end a shift when a request acknowledges all that its server has sent |

**K763's cause.** A call and the next one's response are lost. That next request waits behind the hole, so it is not yet open when the lost response ends the open calls.
It then opens, and takes the following response. A shift ends only when no received request is left, so on this connection it never does.
Each call is reported only at the next one's response, with no end. Of 256 ways to lose some of eight packets, 34 do this.

**Tests.** `known_issue_a_lone_call_amid_a_loss_of_its_whole_host_is_marked` and `known_issue_a_kept_connection_recovers_from_a_lost_call_and_a_lost_response`.
