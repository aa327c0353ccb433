# Upgrading one node at a time

## The problem

The upgrade to `f070e7d` needed every node stopped, because formats had changed with no gate and no test ran an older build. This release changes more: spans, batches, and every message between seats.

## Who works meanwhile

| Option | Verdict |
| --- | --- |
| Keep the old pipeline beside the new until the level rises | It would keep all that the redesign deletes |
| Translate between old and new seats | The two wait for different things, so there is nothing to translate to |
| Old nodes work until the last is upgraded | The last one would do everything |
| **The release with most cores has all seats** | One hand-over, at half of the capacity. To the pipeline it is a loss of seats, which it already survives |

The others still take shipments, keep copies and answer queries. A leader of the earlier release knows none of this, so new nodes bar the idle ones, with a command that it obeys.

## What the check found

`.ci/checks/upgrade` runs the real earlier program. Each of these had passed every simulated test, which can only run one release.

| Find | Cause | Mend |
| --- | --- | --- |
| With new agents, an old cluster acknowledged 12,000 spans a second and stored none | It refuses batches of version 3 | Agents learn the level from each answer |
| A node that went back got a seat among new ones, and all three gave theirs up for 2 s | It joined before it introduced itself, so its profile was still that of its last run | A join says its level, and one that does not is of the earlier release |
| Waiting for `working` never ended | An old node's status calls a node without a seat `benched` | The new `reqpath status` corrects that. An old node's own API cannot be changed |

Reading the second showed its mirror: joining lifts a bar, so an old leader could seat a new node within 50 ms. The bar now goes in the same entry as the join. An old node that restarts under an old leader while
new ones work cannot do that, so the new ones bar it as soon as they apply its join. If they lose that race, the seats are given up and given again, which costs time only.

## Filters

An old worker skips fields that it does not know, so a search by a new condition would match everything in its segments. Sending no task across releases is simplest, but the first node to be upgraded would read every
segment over the network. So only a filter with a new condition goes under a new name, which an old worker refuses, and another node takes it. The list is of the old fields, so a new one is safe without anyone's thinking of it.
There is no such field yet, and so no test that one is refused.

## Figures

`marrowgate` at 12,000 spans a second, all three scenes at once on 8 cores, with the machine's load average at 110 to 150 from other work. The ledger was exact and every trace whole.

| Scene | Longest acknowledgement, s | Longest read, s | Seconds with a late request |
| --- | --- | --- | --- |
| 3 nodes, old agents | 0.86, 1.11 | 0.64, 1.67 | 0, 0 |
| 4 nodes, new agents | 1.51, 1.05 | 0.99, 1.05 | 0, 0 |
| 5 nodes, up and back | 0.99 | 1.53 | 0 |

## Before the release

One run each, of an optimised build with debug assertions, at `73e9256b` or a little later.

| What | Result |
| --- | --- |
| The three scenes | Exact and whole. Acknowledgements took up to 1.06 s and reads 0.96 s, and no request was late |
| Data folders of all three releases, and a cursor of `f070e7d` | They open whole |
| A bucket that `f070e7d` wrote | The same 190 traces, by a script that is not in CI |
| Spools | Only the first format's fixture. `5935a2f` and `f070e7d` have the same code for frames, but no spool of theirs was shipped |
| Buckets and cursors of `5aeb9ab` and `5935a2f` | Not run: neither was built |
