# K21: a node without its volume made the others delete traces

**Found by** an independent tester (a model). One of three nodes started on an empty, small disk for 10 s, and about 300,000 of 1.12 million spans expired.

**Cause.** The default budget followed the members' reported disks at once.

**Fix.** The catalog keeps the largest default budget of one copy that the disks ever allowed. See [the decision](../default-budget.md).

**Test.** `a_node_without_its_volume_lowers_no_budget` and `neither_a_shrunken_disk_nor_a_removal_costs_a_trace`.

**Cost and limits.** It holds from level 2, so not during a rolling upgrade. While a replacement's profile and its predecessor's overlap, the mark counts both, so three disks may then fill to two thirds.
