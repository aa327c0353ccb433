# K10: a power loss takes captured spans uncounted

**Found by** the project's own documents. **Open.**

**How it shows.** Spans that had begun but were not yet spooled are in no count after a power loss, or when the spool
is lost with them. The period is a gap, which withholds the all-clear (K76). Where damage covers several batches and the
cluster had some of them, the refused count is too high.

**Cause.** The tally is not synced, and a lost spool takes it along. Of damaged batches only the sum of their spans
survives.

**Tried.** Nothing was built. An exact count must be durable before each span exists, and the kernel hands packets over
without waiting: whatever is synced, the spans since that sync are on no disk and at no node. Syncing the tally with
each batch would count some more and double the syncs. The damaged batches' counts need a new format of the spool.

**Test.** `known_issue_a_power_loss_takes_spans_uncounted`. The refused count has none.
