# Tokens with names

**Problem.** All readers shared one token, which only a change of all credentials could withdraw, and nothing recorded who had asked what.

| Option | Verdict |
| --- | --- |
| More digests in the nodes' files | No. Each change would be a file for every node, and a withdrawal would be done only when the last had it |
| Signed tokens that expire | No. A withdrawal then needs a list anyway |
| **Digests in the catalog** | Chosen. One order reaches all nodes |

The catalog brings three ways in which a withdrawn token could live on, and each is closed at a price.

| Danger | Answer | Price |
| --- | --- | --- |
| A node that is cut off never hears of the withdrawal | After 3 s it refuses all named tokens | Its stale reads need the shared reader's token |
| A backup has tokens that were withdrawn since | A restore drops them all | They must be issued again |
| A thief with the operator's token issues his own, and outlasts the rotation | Each token names its issuer's digest, and ends with it. Named operators issue none | The same after each rotation. Their files hold the old authority anyway |

The log's entry is written when its request is dropped, and not when it is answered, or a caller could stay out of it by hanging up. It is off by default, because searches hold the ids that the cluster otherwise keeps only as hashes.

A pod that mounts only its own node's key [came later](bugs/A74-pods-mount-all-keys.md).
