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

## A request that timed out

Its callee's side is a trace of its own, so the bad version's labels missed just the requests that it harmed most. On the shop the overview counted 46 failures where that version's set held 27.

| Option | Against it |
| --- | --- |
| Find the abandoned callees by their labels, and follow `caused_by` up | It serves only a search. An export goes by commits, and the callee's may come minutes after its caller's. Samples and recounts would each need their own join |
| Match the call's address with an instance's | A guess, and wrong behind a virtual address |
| The join names the callee, as one of the call's facts | Built first. Every span in the pipeline grew by 8 bytes, and a test rightly failed: assembly must leave a span as it was recorded |
| **The same, beside the call's place in its trace** | One more kind of letter, and its own lines in trace files and segments |

The join had both sides in hand, and dropped one. The letter has its length, so the previous release skips it.
A callee has a term of its own in the index, so `service` and `instance` without a label find what they did before.

## Labels that no instance has

Sieves had a key for each label but `host`, and none for a pair. So a host with no trace, or a service with a label that only others have, decoded 27,000 dictionaries.
Keys for hosts and pairs would have tripled a sieve, and still missed two labels that never meet. The roll-ups' members lack instances that only call.
A node now keeps one list of the instances that its sieves have met, with their first and last run. Labels become instances by it, whose keys the sieves had anyway, with their marks.

## Not solved

- Of a chain of timeouts, only the last caller is found by the slow instance's labels.
- The UI, OTLP and Parquet do not show a call's `callee`. Blame, the counters and a comparison's tree still infer it.
- An instance that refuses connections serves nothing, so trouble is never confined to it.
- Only the culprit's own releases are considered, not a caller's that overloads it.
- The map groups its services by a label, but not its edges. Roll-ups do not know which zone or version a call went to.
- The estimate of an overview by label, beyond 32 MiB, has no test of its own, and takes 20 s of CPU at the peak.
