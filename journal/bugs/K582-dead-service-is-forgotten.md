# K582: a dead service's alert ended when its address was forgotten

**Found by** an independent tester (a model).

**How it showed.** Failed calls to a dead service began to count for a bare address: after an hour, or after five minutes if the leader changed. Its burn-rate alert then ended.

**Cause.** Who listens where was kept in the leader's memory, and only an answer renewed it.

**Fix.** A count in which all calls to an address failed renews it too (`service_metrics/listeners.rs`). Listeners that are called but no longer seen are stored with the counters, so the next leader has them.
A new leader also looks back from the last count, and not from now, since the cluster may have been down.

**Not chosen.** Renewing at any call: a peer with no agent that takes the address over would keep the old name for ever. Storing every listener: that is one for each pod and caller, in every count.

**Tests.** Those of `listeners.rs`.

**Cost.** Up to 2,000 listeners in the catalog, each for an hour after its last failed call. A leader of `1cf00ac1` drops them.
