# K1: seeds 50152, 50446 and 50545 failed the checker

**Found by** the project's own sweep of seeds, and confirmed by an independent tester (a model).

**How it showed.** Each had one to three complete traces that lacked a stored side of a call through a virtual IP or a NAT.

**Cause.** 32 missed calls proved that an address had no agent, though all were on a few pooled connections, and a late host then got its first. In
50545 a late host made its first call through a NAT.

**Fix.** Connections are proven and not calls ([steps 3 and 4](../known-addresses.md)), and no late host is excused behind an address that has agents
([K2](K2-virtual-ip-hides-callee.md)).

**Cost.** In 50545, whose agents are up to 30 s late from the start of a run of 36 s, only 4% of prompt requests are complete. The rest are
`peer_unproven`.

**Test.** `a_late_host_behind_a_virtual_ip_or_a_nat_is_not_taken_for_unmonitored` runs the three seeds. Any change to the code changes what a seed
does, so the case is also spelled out in `a_late_replica_behind_a_virtual_ip_is_waited_for_though_its_first_connection_comes_late`.
