# K451: after a write-off amid a backlog, callees deny their stored calls

**Found by** seed 90000000, once other changes had reshuffled it. It is open.

**How it shows.** All nodes are killed and blobs are written off, just after the agents have begun to overtake a backlog. Six callees say `caller_missing`, though their calls are stored.
All are marked incomplete, and no span is lost or doubled.

**Cause.** Not traced, and no fix has been tried. In the one example, the call went through a virtual IP a second after the agents' return, and its trace was sealed 171 ms after the callee's, on another node, as `sealed_apart`.

**Test.** `known_issue_no_reason_denies_a_stored_call_after_a_write_off_amid_a_backlog`.
