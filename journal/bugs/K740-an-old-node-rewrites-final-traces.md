# K740: a node of `1cf00ac1` changed final traces in a merge

**Found by** an independent tester (a model).

**How it showed.** In a rolling upgrade with new agents, 80 of 760 traces that a new node had shown changed for good. 33 lost Kafka's `destination`, and in 47 `observed_by: unproven` became `other`.

**Cause.** Both were stored below feature level 4, since a reader skips a fact that it does not know. But an old node also takes its share of merging, thinning and splitting, which encode small parts again from what it has read.
It does the same with the traces that it reads for another node's query.

**Fix.** Below level 4 a seal leaves both out, after linking has used them. So an unproven call keeps its halved confidence, and names no rule.

These are all that `1cf00ac1` would lose. `observed_as` is never stored, reasons are stored as text, and the roll-ups' new counts have old forms, which a merge adds up unread.

| Not taken | Against it |
| --- | --- |
| The catalog refuses an old node's merge | Old nodes apply the same log, and would accept it |
| New nodes keep old ones from upkeep | Old nodes choose their own jobs, still read for queries, and are all there is after a roll-back |
| Read a stored `other` as `unproven` | It changes the traces that old nodes have sealed and shown |
| Hide `destination` among `ids` | Old nodes would show it, and follow it as a message's key |

**Cost.** Traces from before `finish-upgrade` lack both for good. Like messages in Kafka topics whose names differ only in a hidden value are then paired as in `1cf00ac1`.
While old nodes link, they still do not lower an unproven call's confidence.

**Test.** `facts_that_the_fourth_release_does_not_know_are_stored_only_once_the_upgrade_is_finished`. In the tester's script 0 of 749 traces now change, and 0 of 1,057 when a node goes back.
