# K222: a pod's search domains put people's names into DNS spans

**Found by** an independent tester (a model).

**How it showed.** With Kubernetes' `resolv.conf`, `alice.example.com.shop.svc.cluster.local` kept `alice`, for 5 of 5 names.

**Cause.** Any label `svc` or `consul` made the first label pass for a Service's name.

**Fix.** The Service's label is counted from the right: two before the last `svc`, or one before Consul's `service`. That is the label which would be the
registered domain without the search domain, or one further right. `svc` counts only in a name that ends in `svc`, `local` or `internal`.

**Test.** `values_are_hidden_and_what_a_programmer_chose_stays`.

**Cost.** In a cluster with a public domain of its own, a Service whose name is in no dictionary shows as `{id}`.

**Left.** A registered domain may still be any word (WB27).
