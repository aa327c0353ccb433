# A74: each node's pod mounts all nodes' keys

**Found by** a model that read the manual's caveats. It is open.

**Cause.** A StatefulSet has one template, and a Secret's name cannot depend on the pod. Any node's key already lets its holder read and change everything, and none can be withdrawn alone.

| Option, weighed on paper | Why not |
| --- | --- |
| Mount only the pod's own files, with `subPathExpr` | Kubernetes never updates such a mount, so the documented rotation would silently not reach the nodes |
| A second container that copies them | The pod still mounts all |
| Each node reads its own Secret from the API | The pods share one account, which could read all |
| One StatefulSet for each node | It works, but renames the volumes of every installation, and nothing would roll the nodes one at a time |

**Test.** `known_issue_a_nodes_pod_mounts_only_its_own_key`.
