# K206: a restore lost a restarted agent's spans uncounted

**Found by** an independent tester (a model).

**How it showed.** An agent was restarted between a backup and its restore. Of 560 acknowledged spans, 200 were neither stored nor counted.

**Cause.** Counts travel with their stream, and an agent deleted a stream once its last report was answered. The restored cluster had never heard that report.

**Fix.** The agent keeps those reports, each with the id of the cluster that answered it, and sends them in a section of a shipment after its start, a failure or a second without an answer.
The host's account uses them as it uses the reports of lost packs: they count, and decide no batch's fate. So every release still gives spans the same ordinals.

| Option, all weighed on paper | Why not |
| --- | --- |
| Ship the ended streams again, empty | No new format, but a round trip for each after every outage, and the book would take them for streams that still ship |
| Tell them only when the answer names a new history | Data folders that are put back, and a catalog that loses its newest entries, keep their history's name |
| One running total for each spool | Copies of a disk would share it, and it cannot be set against single streams |
| Leave the cluster's id out | An agent that moves from a trial to a new cluster would bring the trial's spans as losses |

**Tests.** `a_restored_cluster_is_told_of_a_stream_that_ended_after_its_backup`, and `books/tests/last_reports.rs`.

**Cost.** One synced write for each finished stream, and about 45 bytes for each in one shipment after a break.

**Left.** An agent that never runs again after the restore cannot tell, nor one that has lost its spool. Beyond 256 streams or 30 days, the oldest are not counted.
