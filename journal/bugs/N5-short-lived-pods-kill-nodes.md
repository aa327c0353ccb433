# Short-lived pods killed small nodes

**Found by** the project's own measurement, and shown on real nodes by an independent tester (a model).

**How it showed.** With 384 new pods a second and only 770 spans, nodes of 512 MiB were killed after 51,000 pods, and again within a minute of their return.

**Cause.** Each process has a matcher of about 21 kB, which was kept until it had been idle for 15 minutes, whatever the node's limit.

**Fix.** Over 45% of its limit, a node forgets processes that have been idle for 32 s, and over 65% those idle for 5 s. It spares the 64 most active of them on each host, so a host with no churn loses nothing.
In four minutes of the same load no node died, and the fullest reached 341 MiB.

**What failed.** Sparing those whose models had seen the most did not keep a quiet process in the test. A model may also be borrowed from its service, so the process's own rounds are counted.

**Cost.** A process that is forgotten and comes back starts from its service's model. A call that it makes so long after its response is no longer tied to that request.

**Still open.** The fullest node still grew by about 15 MiB a minute, which was not traced: names and caches would explain it, and they have limits. No longer run was made. The making of digests has no limit.

**Tests.** `short_of_memory_a_host_forgets_pods_that_have_gone_and_keeps_a_quiet_one_that_it_knows`, and the scene `memory/short_lived_pods_kill_the_nodes`.
