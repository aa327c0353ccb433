# K222: a pod's search domains put people's names into DNS spans

**Found by** an independent tester (a model).

**How it showed.** With Kubernetes' `resolv.conf`, `alice.example.com.shop.svc.cluster.local` kept `alice`, for 5 of 5 names.

**Cause.** Any label `svc` or `consul` made the first label pass for a Service's name.

**Fix.** The Service's label is counted from the right: two before the last `svc`, or one before Consul's `service`. That is the label which would be the
registered domain without the search domain, or one further right. `svc` counts only in a name that ends in `svc`, `local` or `internal`.

**Test.** `values_are_hidden_and_what_a_programmer_chose_stays`.

**A fault of this fix.** In a cluster with a public domain of its own, three Services became one `{id}`, as a second tester (a model) showed. A live agent now takes the domain from its pods' `resolv.conf`:
`a_service_keeps_its_name_under_its_own_clusters_domain_alone`. Counting from `svc` under any domain was not taken, since `alice.eu.svc.example.com` has that shape too.

**A leak that generated names found.** That host with the search domain `cluster.local` or `ec2.internal` still kept `alice`. `svc` and Consul's `service` now count only among the last three labels,
unless the domain is the cluster's own: `no_search_domain_uncovers_a_persons_label`.

**Cost.** Consul's longer forms, with a namespace or a peer, lose their Service's name. A capture file does not tell the domain, so there such a Service stays `{id}` unless its name is in the dictionary.

**Left.** A registered domain may still be any word (WB27).
