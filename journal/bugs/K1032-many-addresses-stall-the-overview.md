# K1032: calls to many addresses stalled the overview

**Found by** an independent tester (a model).

**How it showed.** One service posted 150 webhooks a second to 50,000 addresses. With two minutes stored, the overview took 35 to 47 s of CPU.

**Cause.** A segment kept 32 addresses of each service, and nothing bounded their sum. Each became a site with a slot for every step, and then an edge.
The search for a slowdown went through all of a caller's edges for each of them.

**Fix.** `rollup/addresses.rs` bounds addresses wherever cells are added up: in digests, running sums and answers. An address stays by its share of calls, time or troubles, so one that fails among thousands is still named.
Timeouts at a callee's pods count for that callee beyond 16 addresses. A listener that many callers see is one entry, and a service keeps 64 ports at an address.
The steps in which a callee was down are found once for each caller, as is the set of consumers, and an edge is found by binary search.

The same overview now takes under 0.1 s.

**Not taken.** Leaving out pods' addresses in digests too. A short digest has sampled few listeners, and a stored form for "a pod of this service" would be unreadable to 0.3.0.
So the time to add cells up still grows with pods, up to 1,024 addresses for each caller, and a verdict has one listener for each pod. Nothing was measured at full size.

**Cost.** Beyond 256 peers of one caller, the rest are one callee in the overview and the map.

**Tests.** `many_addresses.rs` in the API's tests.
