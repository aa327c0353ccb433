# A lead: ids that `replay` shipped before `finish-upgrade`

**Found by** an independent tester (a model), in one run on `1cf00ac1`: after a rolling upgrade from `f070e7d`, 80 of 80 such ids were "never seen".

**Cause.** A shipper leaves ids out until the cluster's level has them, and a search took that for proof. The mend of [K428](K428-id-of-an-old-agent.md) covers it,
since such requests have no facts at all.

**Tried** once each, on three real nodes. `replay` shipped 240 requests with ids in 60 s, and all were stored. Each id was then searched for.

| Upgrade from | `replay` began | Found | "Not found so far" | Denied |
| --- | --- | --- | --- | --- |
| `f070e7d` | before the first node was upgraded | 93 | 147 | 0 |
| `f070e7d` | after the last | 95 | 145 | 0 |
| `1cf00ac1` | before the first | 240 | 0 | 0 |

The answer says that the host's requests were recorded without ids. As many were missing as had come before `finish-upgrade`, at 36 to 37 s.
No id was denied before that command either, nor in a period of 10 s around its request, nor after a restart of all nodes.

**Left.** Those ids are not stored, so their requests must be found by time.
