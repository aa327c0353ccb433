# WB2 to WB4: what is lost when several disks forget

**Found by** a model that read the manual's caveats.

| Claim | What holds | Test |
| --- | --- | --- |
| With two nodes, one lost disk loses acknowledged spans | It does not: both vote, and both have each blob before it is acknowledged. The manual was wrong. An empty or absent disk takes the override | `one_of_two_disks_can_be_lost_or_go_back` |
| Lost catalog entries go unnoticed | Every agent that runs again tells, [also of its finished streams](K206-restore-forgets-finished-streams.md) | `lost_catalog_entries_are_counted_by_the_agents_that_run_on` |
| Two lost disks lose acknowledged spans | True, and counted. A third copy before the answer would stop a cluster of three whenever one node is down | `the_override_goes_on_without_a_majority_and_counts_what_was_lost` |

**Two truths.** All disks go back to noon, and an agent never returns. Either its machine died at noon, or it shipped until one. The disks are the same, and no other machine remembers.
So it is if the cluster is restored and the agent's machine goes back to a snapshot: the original may have been switched off at the snapshot, or have run on.
