# K545: in an upgrade, a stopped node showed as working

**Found by** an independent tester (a model).

**How it showed.** For over a second after its process had ended, `status` showed a node as `working`. A rolling upgrade waits for just that.

**Cause.** A status [asks the workers](K43-ended-node-shows-as-working.md) whether they run. The nodes of the release that has no seats are shown as working too, and were not asked.

**Fix.** They are asked as well.

**Test.** `crates/cluster/catalog/tests/state/releases.rs`.
