# K742: a node that is left behind said that it was catching up

**Found by** an independent tester (a model).

**How it showed.** One node that started with `1cf00ac1` after `finish-upgrade` said "it is catching up with the leader" for all of 30 s. The guide promised that it would ask to be upgraded. Nothing was lost, and the other nodes' `status` named it rightly.

**Cause.** Raft stops at an entry or a snapshot that it cannot read. Only a node that had recovered looked whether it still ran. One that was recovering waited for ever for a fresh entry. This release had the same code.

**Fix.** Recovery looks too, so this release says that it must be upgraded when a later one leaves it behind.

**Test.** `a_node_that_starts_with_too_old_a_release_says_so`, with its disk and with an empty one. Without the fix it gets the tester's message.

**Left.** The released `1cf00ac1` cannot be changed, so the guide points to the other nodes' `status`.
