# K209: nodes that were known by name listened only on IPv4

**Found by** an independent tester (a model).

**How it showed.** Where pods have only IPv6, none of the chart's nodes became ready.

**Cause.** `init` wrote `0.0.0.0` for every host but a literal IPv6 address.

**Fix.** It writes `[::]` for a name. A node takes that for both families, also where `bindv6only` is set or the kernel has no IPv6.

**Test.** `a_node_with_a_name_listens_in_both_families`.

**Left.** Files that exist keep their `0.0.0.0`.
