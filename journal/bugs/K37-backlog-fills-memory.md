# K37: a backlog behind the horizon fills the memory (partly fixed)

**Found by** an independent tester (a model), on `5935a2f`.

**How it showed.** After agents were cut off from a sound cluster for 150 s, three nodes went from 900 to 3,745 MiB. Under a limit they died again after each restart.

**Cause.** The whole backlog was due at once, so hosts were linked by name, and hardly a trace was whole before all were in memory.

**Fix.** Batches keep their cut, also in checkpoints. `linking/overdue.rs` links overdue ones in that order, and pauses a seat on which 200,000 spans have piled up. Push-back at ingest was not chosen, since it cannot free a cluster whose feed already holds the backlog.

**Tests.** `a_backlog_behind_the_horizon_is_linked_in_order_of_time_and_within_a_bound`.

**Cost and limits.** **It is not enough.** The tester's script still fails, at 873 to 2,680 MiB in one run on a busy machine. The simulated `known_issue_a_backlog_of_minutes_is_not_held_in_memory_at_once` holds 110 s of traffic with the change and 109 s without, though its 15,000 spans are far below the limit. Leads, from reading: a seat knows nothing of other seats' cuts or of hosts whose backlog has yet to arrive, and batches that have become survivors no longer count as piled up. The backlog waits in packs, on the nodes' disks. The simulated test first bounded the ledger's `pending`, which counts those spans too, and so says nothing of memory.
