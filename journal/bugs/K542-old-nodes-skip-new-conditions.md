# K542: during an upgrade, answers were short and did not say so

**Found by** an independent tester (a model), on real nodes of two releases.

**How it showed.** A service's page with a label counted 7 of 148 requests. A search or export by instance lacked 12% of its traces.

**Cause.** A regression of ours. A task with conditions that are new travels under a name that the previous release refuses. The mends of K306 and K310 added
conditions and widened `instance`, but kept the name that `1cf00ac1` takes. Its nodes skipped the unknown fields.

**Fix.** Such tasks have a new name, and `instance` counts as new. The code no longer compiles if the level rises and the name does not.

**Test.** `the_previous_release_refuses_a_condition_that_it_would_read_otherwise`.

**Cost.** During an upgrade, the new nodes do all such work.
