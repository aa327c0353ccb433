# A74: each node's pod mounted all nodes' keys

**Found by** a model that read the manual's caveats. The pod now mounts only its own. Its machine still gets all.

**Cause.** A StatefulSet has one template, and a Secret's name cannot depend on the pod.

| Option | Verdict |
| --- | --- |
| A second container that copies the pod's own files | No. The pod still mounts all |
| Each node reads its own Secret from the API | No. The pods share one account, which could read all |
| One StatefulSet for each node | No. It alone would keep the keys from the machines. But a pod's DNS name comes from its set, so every address and volume would change, and nothing would roll the nodes one at a time |
| Mount a folder with the pod's own two files, by `subPathExpr` | No. It needs no change of the program, but such a mount is never updated, and a node that waits for its founders follows its configuration |
| **Mount all configurations, and only the pod's own key by `subPathExpr`** | Chosen. The others were weighed on paper |

A mount's path cannot depend on the pod either, so the key is not where the configuration says. Rewriting the configurations would have broken `helm rollback`, which runs no hook.
So the node takes `--fallback-credentials`, and no Secret changes at an upgrade.

**The price** is that a step of a rotation needs a rolling restart, which the command now says. A new alias rolls the pods by itself.

**Tests.** `.ci/checks/kubernetes` searches each node's container for private keys. With `--upgrade` it begins with the earlier mounts, and takes all three steps of a rotation, which had never been run in Kubernetes. Each took 41 to 47 s.
`known_issue_a_nodes_machine_gets_only_that_nodes_key` stands for what is left.
