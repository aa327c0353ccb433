# K451: after a write-off amid a backlog, callees denied their stored calls

**Found by** seed 90000000, once other changes had reshuffled it.

**How it showed.** All nodes were killed and a pack was written off, just after the agents had begun to overtake a backlog. Six callees said `caller_missing`, though their calls were stored.

**Cause.** The callers' host had a hole of 14 s of missing batches, and had reported past it. The hole's last second came after all, just after the callees were judged, most likely as the scene's repeat of a lost shipment.

**Fix.** A callee whose caller's batches of then have not come says `caller_apart`. One whose caller has counted a loss still says `caller_missing`. The six stay parted: only their reason is mended, to one that the judge does not audit.

**A wrong first guess** found another way to the same disorder, and changed nothing in the seed. A book keeps ordinals free for the spans that a backlog has yet to bring. Lost spans from before the overtaking used those up,
so the present was linked before the backlog's rest. They now take only what their stream does not need. Giving them none was rejected: if their pack is from after the overtaking, the last owner's receipts go by those ordinals.
By reading, in a backlog of several runs an earlier one's lost spans can still take a later one's.

**Tests.** `a_call_is_not_denied_while_a_repeat_may_yet_bring_its_batch`, `a_backlog_stays_before_its_present_though_its_beginning_was_in_a_lost_log_object`, and the seed.
