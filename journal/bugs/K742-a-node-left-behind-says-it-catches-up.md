# K742: a node that is left behind said that it was catching up

**Found by** an independent tester (a model).

**How it showed.** One node that started with `1cf00ac1` after `finish-upgrade` said "it is catching up with the leader" for all of 30 s. The guide promised that it would ask to be upgraded. Nothing was lost, and the other nodes' `status` named it rightly.

**Cause.** The message is the released program's. Why it does not notice the level was not traced.

**Not fixed.** That program cannot be changed. The guide now points to the other nodes' `status`.
