# K1004: the agents of the site that was out made the other site's traces late

**Found by** an independent tester (a model). Two sites lost each other and both reached the witness, and each site's agents reached only their own nodes.
About 1,000 of 1,320 requests within the site that went on were late, by up to 30 s.

**Cause.** A node that could acknowledge nothing went on reporting through the witness that its agents were waiting. Owners hold their deadlines for such agents, and so held them for the whole cut.

**Fix.** A node that is stale, or is benched because it cannot reach a worker, reports neither delayed nor stalled shipments. That is the test by which `/ready` fails, and it is now written once.
A stale node also refuses a shipment at once, so that an agent which can reach another node goes there.

**Not chosen.** Silencing every node without a lease. Half of the nodes have none during an upgrade, and they take shipments.

**Test.** `the_agents_of_the_site_that_is_out_do_not_hold_up_the_other`.

**Cost.** Deadlines can still be held for 6 s at the start of a cut: 3 s until the node is stale, and 3 s after its last report.
