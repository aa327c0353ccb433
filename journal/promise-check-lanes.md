# An independent check of the promises under lanes and declared coverage

A model that wrote none of the code recorded what clients sent and got back from `a88ef8b1`, and judged it by the promises in [the earlier check](promise-check.md#the-promises).
Its scripts are not distributed. The machine was heavily shared, so lateness was not judged.

**In 22 runs on 3 to 6 nodes, with 10.0 million spans, 116 express slices and 69 faults of nodes, no acknowledged span was lost or doubled, and no final trace changed.**
3,197 answers about deferred time said that they were partial. Seven backups and restores under load had their losses counted exactly, and one rolling upgrade held.

## Finds

Three of the four wrong answers came with the redesigns, and the seeded simulation had shown none of them.

| Trigger | What came | Cause | Now |
| --- | --- | --- | --- |
| One host is retired. Another ships a backlog of 150 s at 16 Mbit/s | For 4 s, overviews with 600 of 10,600 requests were calm and whole: 15 of 280 | Any agent's lag could explain the backlog, also a stopped one's, which grows for ever | Mended |
| An agent returns from a cut of 20 s | 830 traces said `out_of_reach`, with every node sound. `f070e7d`: none | Any stored batch that was not yet linked counted as the cluster's fault | A batch that came after its time is its agent's. The judges never asked whether `out_of_reach` was true |
| An agent is paused for 8 s, and declares lost packets | 42 of 63 calls without a request passed for background work. `f070e7d`: none | Only a restart had an aftermath. Declared coverage had rightly stopped calling this a pause | Every loss has one |
| An agent restarts on a busy machine | 16 requests of its first 0.2 s were complete at 0.999 without their calls, in 3 of 6 runs. Without probes: none | In the flow engine | Mended, with a unit test. The script was not run again |
| All agents are cut off while long requests are open | Those traces were parted, and marked. `f070e7d` does the same | The guarantee overstated | It says so |

None of the four scripts was run again after its fix. Each fix has a test of the project's own.

## Leads that were not followed

- Two overviews in overloads were calm with 4% and 9% of their traces deferred. Both said that they were partial.
- With no fault, 113 calls of long requests were sure background work, once those requests ran mostly open.
- With agents that are killed again and again, 29 to 40% of traces said `parent_not_found`, against 10% on `f070e7d`.
- A trace that is committed but not yet published when a backup begins is restored with a new stamp, and can turn `late`. A rewound cursor does not get it again.

## Not judged

Accuracy at 500 requests at once, S3, power loss, full disks, retention during a backup, memory under credits, and `cluster found` itself.
The checker's own corrections, for `caller_apart`, `failed_with` and new stamps after a restore, had no second reader.
