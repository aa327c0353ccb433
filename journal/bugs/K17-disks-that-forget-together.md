# K17: disks that forget together lose a committed change unnoticed (open)

**Found by** the project's own tests, and listed by an independent tester (a model).

**How it shows.** Both disks that held a change are rolled back before a third has it. The cluster goes on without the change. With one node, one disk is enough, and an empty one founds a new cluster.

**Why no fix is possible in the nodes.** Their disks are then byte for byte those of a cluster that stopped just before the change, and a restore from a backup is the same thing done on purpose. Only someone outside can
know better. Agents that still run do: the ledger counts what they were told was stored as `missing_after_acknowledgement`. So do followers of the export, who get `Reqpath-Rewound`.

**What was fixed.** An only founder of a cluster that has grown no longer founds again: see K20.

**Test.** `known_issue_two_disks_that_forget_together_are_noticed`, expected to fail.
