# WB2 to WB4: what is lost when several disks forget

**Found by** a model that read the manual's caveats.

| Claim | What holds | Test |
| --- | --- | --- |
| With two nodes, one lost disk loses acknowledged spans | It does not: both vote, and both have each blob before it is acknowledged. The manual was wrong. An empty or absent disk takes the override | `one_of_two_disks_can_be_lost_or_go_back` |
| Lost catalog entries go unnoticed | Every agent that runs again tells, [also of its finished streams](K206-restore-forgets-finished-streams.md) | `lost_catalog_entries_are_counted_by_the_agents_that_run_on` |
| Two lost disks lose acknowledged spans | True, and counted. A third copy before the answer would stop a cluster of three whenever one node is down | `the_override_goes_on_without_a_majority_and_counts_what_was_lost` |

**Two truths.** All disks go back to noon, and an agent never returns. Either its machine died at noon, or it shipped until one. The disks are the same, and no other machine remembers.
So it is if the cluster is restored and the agent's machine goes back to a snapshot: the original may have been switched off at the snapshot, or have run on.

**So no count can survive, and the period is declared.**

| Case | What says so | Test |
| --- | --- | --- |
| All disks go back, and the agents have ended (WB2) | Those agents are `silent` | `agents_whose_ends_all_disks_have_forgotten_are_silent` |
| A restore, and a revert to a later snapshot (WB4) | A period of loss up to the revert. By the code it had ended at the snapshot, where the machine dates its first batches. A leap of over 10 s within 10 s of a hole now extends it | `what_a_restored_cluster_and_a_reverted_agent_have_both_forgotten_is_a_period_of_loss` |

A snapshot of the backup's very last batch leaves no hole, and is the same as a machine that was suspended.
