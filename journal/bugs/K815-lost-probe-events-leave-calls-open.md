# K815: lost events of the probes leave calls open (open)

**Found by** an independent tester (a model).

**How it shows.** An agent was paused for 12 s beside a burst to Redis on a Unix socket. A healthy service on another was then surely accused of holding 24 requests open, in 2 of 2 runs. Behind nginx a pause of 4 s did it, and the incident was still open after 7 minutes.

**Cause.** The calls' answers and closes were among the lost events. After dropped packets, open calls' sockets are asked (K731). After lost events they are not, and that look knows only TCP.

**Not tried**, for lack of time. Ending all such calls at an overflow would give real hangs an all-clear. A fix must ask the kernel whether each Unix socket still exists, and what an idle one has sent.

**Test.** `known_issue_a_call_whose_answer_the_probes_have_lost_is_no_hang`.
