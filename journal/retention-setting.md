# Retention as a setting of the cluster

**Problem.** Each node planned deletions from its own file, and jobs pass from node to node. With two nodes at 30 days and
one at 10 s, all 1,852 spans were gone within 90 s, with no warning. `init` gave an added node six hours.

| Option | Why not |
| --- | --- |
| The leader's file decides | A change of leader would delete traces |
| The longest of the present files | Editing all files, or removing the one long node, deletes with no order. And after an upgrade the first node to start decides |
| Files count only at the founding | Someone who follows the old manual, lengthens every file and restarts would lose what they meant to keep |
| **The longest that any file ever asked for, until an order replaces it** | A file left at 30 days cannot be taken back without an order. That is the safe side |

An order holds for each setting apart, and outranks later files. Otherwise a replaced machine with an old file would undo a
shortening that may have been made for legal reasons.

**Nodes that start late.** Until every member has said what its file asks for, nothing ages. No budget at all for that time
would let one dead node fill every disk and stop ingest, so it is nine tenths of the disks. A budget in bytes and the default
share cannot be compared once and for all, so the catalog keeps both and the larger holds.

Each node's capacity moved into the catalog too. Before, every node asked every other twice a minute, and one that heard only
small disks could reckon a smaller budget than the rest and act on it.

A job that was planned before a lengthening, or on a node that lagged, could still delete. So a job that deletes catches up
with the leader and looks at the settings again before it commits.

## The table of names

One host could fill the 512 MiB of names, after which the node refused every host's new names. A fixed share for each host
is either too small for a host with much pod churn or too large for 2,400 of them. So a host may hold a sixteenth of what is
*left*, the rule by which switches share a buffer: one flooding host stops at 30 MiB, and however many flood, they stop before a
modest one does. Only what input adds on this node counts, or names that arrive in other nodes' fragments would close the table again.
Replacing the excess names, and keeping their spans, would need ingest to encode batches again, and was left.
