# K432: a node that was too old said that it was catching up

**Found by** an independent tester (a model).

**How it showed.** A machine was replaced from an old image after `finish-upgrade`. It said "catching up with the leader" for ever, and the cluster only said `down`.

**Cause.** It cannot read the snapshot that would tell it the level, and the others learned releases only from the log, to which it never gets.

**Fix.** Nodes tell their level in each survey, and `status` names a member that is too old. What the old program says of itself cannot be changed.

**Test.** `two_releases_work_together_and_an_unknown_command_only_makes_a_node_wait_for_its_upgrade`, for the telling. The status was tried with `f070e7d`.
