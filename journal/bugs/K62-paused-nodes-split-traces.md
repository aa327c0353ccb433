# K62: nodes' faults had traces sealed in pieces

**Found by** an independent tester (a model), on `5935a2f`.

**How it showed.** With three of six nodes paused for 20 s, 2,026 of 4,185 traces said `agent_silent`.

**Cause.** A host whose blobs could not be read for 5 s stopped holding the horizon, and the assemblers knew only that they did not hear of it.

**Fix.** It holds the horizon for 2 minutes, unless a blob is lost for good. Pulses name the groups that cannot be read, and a trace that then lacks their spans says `out_of_reach`.

**Tried.** Holding only the traces that touch such a host was weighed and not built. Nothing would push the other agents back, so minutes of their spans would wait in memory, as in K37.

**Cost.** While all copies of a needed blob are out of reach, every trace is late, for up to 2 minutes. A longer fault breaks traces up, and they are marked.

**A second way.** The script still showed now and then: 446 of 1,678 traces said `agent_silent`, and most were not even late, so the horizon had not been held. A host whose step has lasted 3 s while cores
are idle is taken to ask for more than its share, and is left behind. A step includes the read of its batches, and a read from paused nodes takes longer than that. Only the time after the read counts now. The simulation
could not show this, since its nodes have one core and a running step leaves none idle. A wrong guess on the way was that replayed batches passed for a backlog.

**Tests.** `out_of_reach.rs` in the fault simulation, and `a_host_that_waits_for_a_blob_is_not_left_behind_as_greedy`.
