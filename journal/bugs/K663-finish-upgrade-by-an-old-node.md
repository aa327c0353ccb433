# K663: `finish-upgrade` said "Done." with old nodes left

**Found by** an independent tester (a model).

**How it showed.** With one or two of three nodes upgraded from `1cf00ac1`, 5 of 18 orders said "Done." and exited 0. The level stayed 3.

**Cause.** The order names no level and goes to the first node that is ready. An old node raised the level to its own, which the cluster had already.

**Fix.** The command reads the status afterwards, and names a node that holds the level back. An order that names its level was not built: nodes would have had to keep
the present one as well, for the earlier release's command.

**Test.** `.ci/checks/upgrade` gives the order to nodes of the previous release, and wants it refused.
