# Labels, releases, and comparing two sets of requests

## The problem

In a trial, a bad release on one copy of three and a host that lost packets were both put on the whole service, or on another. No sum knew a host or a version, and slow traces were compared with quick ones by eye.

## How labels reach a segment

A batch has them once for each instance, but the node that writes a segment has not seen most hosts' batches.

| Option | Against it |
| --- | --- |
| A table in the catalog | A command for each new pod, a race between it and the commit, and a history to keep for as long as any trace |
| Part of `Instance` | A label that arrives late would make a new instance, whose matcher begins anew |
| A table in each process, beside the interned instance | Nodes of one simulation would share it |
| **A fact of the span, as one interned text** | 8 bytes in memory. Each hot format must write it once, not for each span |

As a fact it is in call records, trace files and checkpoints with no further code, and an instance that restarts in a new version has the right one on each span.
Assemblers' messages have it in the glossary's site, and a segment once for each instance. A pod that is named as its instance is left out, so that a service's sets repeat.

Labels have no postings. About four labels on ten services would have added 40 to each trace. A search turns them into instance names by the part's dictionary, and checks the traces that those find.

## Sums by label

| Question | Chosen | Why not otherwise |
| --- | --- | --- |
| Each version's, host's or zone's requests | A roll-up for each instance with its labels, by 10 s | One for each label would be as large, because of `host`, and could not combine two |
| Releases | A second, tiny roll-up for each service and version, by the second | Every overview asks for them, and the first would have cost it thousands of cells for each run |
| The overview and the map of one label | Counted anew from the traces, sampled beyond 32 MiB | Whether a trace passes through a label is no property of one span, so no stored sum can be parted by it |

The new pages are listed in a second page of the segment's head, which the previous release does not read.

A version is released when it follows its own absence. The first rule took its share from that step to its last request, so a rare version's last blip was always a release. The share is now taken over all its life.

## Confined to

Within the culprit's hot steps, each label parts its instances in two. The split with the greatest G statistic wins, if the outside is nearly unharmed.
It is judged by failing or by slowness, whichever harms more requests, against the calmer half of the ten minutes before.
Labels that pick the same instances cannot be told apart by the data. A release breaks that tie, and otherwise all are given.

The demo's first bad release failed 40% on one of two instances, behind a retry. That was 18 failures in 2,017 requests, and blame rightly accused nobody, though the instance stood out plainly against its sibling.
So confinement is also tried where there is neither a culprit nor an all-clear. The demo's release now fails twice as often.

## Drawing the two sets

| Option | Against it |
| --- | --- |
| The newest 500 | At the peak they are the last 6 ms |
| The newest 32 of each of 16 slices of time | A rare background failure in 15 calm slices outweighs an incident in one. Weighing by rate fails when a burst ends within its slice |
| Roll-ups | They have no tree, and cannot be parted by a request's outcome |
| **Every n-th segment, more while too few pass, and the least hashes of the ids** | Each trace is equally likely, and a small set comes whole |

Both sets are held to one entry point. Otherwise "slow" finds that checkouts are not product pages.
A call that timed out has no callee in its trace, and would have been another node than the same call when it succeeds. It takes the callee that its caller and method have elsewhere, if that is one.

## Measured

Bytes are in [finding by id](finding-by-id.md#measured). Over 15 minutes of the peak, in CPU time of all nodes together, a comparison took 1.0 s, or up to 1.4 s with nothing in memory. The fleet by zone took 1.7 s, or 3.5 s, and its releases 0.13 s.
The demo's bad release was named 28 and 34 s after its start, in two runs on a loaded machine.
On real gunicorn copies, a host that lost packets was named rightly. A bad release there was first put on its host: one slow request of the old version, as it stopped, made the host the better split.
Labels within 85% of the best evidence now count as equal. That case was not run again.

## Not solved

- A request that timed out on an instance does not pass through its labels, since the callee's side is a trace of its own. On the shop, the bad version's set had 16% failures, and the overview counted 46 where that set held 27.
- An instance that refuses connections serves nothing, so trouble is never confined to it.
- Only the culprit's own releases are considered, not a caller's that overloads it.
- The map is narrowed by labels, but does not group its boxes by them.
- A search decodes every segment's dictionary if its host has no trace, or its service lacks a label that others have. Sieves know no hosts, and no pairs of a service and a label.
  On 15 minutes of the peak, 200 searches by service and zone had not ended after three minutes. A cluster would give a partial answer after 4 s. Resolving the labels to instances once, from the roll-ups, would mend it.
- The estimate of an overview by label, beyond 32 MiB, has no test of its own, and was not timed.
