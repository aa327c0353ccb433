# Leads on the cluster that needed no change, or got none

All are from independent testers (models). Those that became fixes have files of their own.

| Lead | What came of it |
| --- | --- |
| Blob requests name the node but not the cluster, so two clusters with the same ids at the same addresses might count each other's copies | By reading only. Off loopback the peer port needs a certificate of the cluster's own authority, and each `init` makes a new one. It takes two clusters from one `init`, which is K20 |
| A member that is down is removed if stale DNS leads its name to another member | By reading only. The caller checks the name in the certificate, so the other member is not heard |
| Nobody had run a cluster for an hour | Five nodes with TLS ran for 68 minutes at 75 spans a second with a retention of 25 minutes, and one was killed or paused for up to 40 s every 5 minutes. At the end the ledger had all 304,500 spans that were sent. The nodes that were never restarted went from 136 to about 170 MiB and stayed there, with about as many descriptors. The traces themselves were not checked |
| A node that cannot call the leader, though it can call the others, stays out of service | True, and `/ready` says so; the majority serves. Handing over for one voter was not built: under load single surveys go unanswered, and each change of leader delays acknowledgements. `known_issue_a_node_that_cannot_call_the_leader_serves_under_another` |
| A store that refuses only DELETE is not in the status | True. The node that cleans it logs each failed sweep and counts `failed_removals`. Nothing is lost, but the bucket grows. `store_fault` would be the wrong place, since it means that spans may have to wait |
