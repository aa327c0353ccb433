# K10: a power loss takes captured spans uncounted

**Found by** the project's own documents. **The count of such spans stays open.**

**How it showed.** Spans that had begun but were not yet spooled are in no count after a power loss, or when the spool
is lost with them. An export of that period said nothing. Where damage covered several batches and the cluster had some
of them, the refused count was too high.

**Cause.** The tally is not synced, and a lost spool takes it along. Of damaged batches only the sum of their spans
survives, and the agent gives that to the last of them.

**Fix.** The host's books refuse no more of a damaged batch than the stream lacks up to that batch's end. That needs no
new format, and holds for older agents too. The time between two streams is a gap or a loss in every search, overview
and map of that period (K76), and now `reqpath export` says so too. The export's own route has no such header.

**Tried.** No exact count is possible. It would have to be on a disk or at a node before each span exists, and the
kernel hands packets over without waiting. After the last sync, a host that served nothing and one that served a
thousand calls leave the same disk and the same cluster. Syncing the tally with each batch would count a few more and
double the syncs, and was not built.

**Cost.** One search as an export begins, which it waits up to 5 s for.

**Test.** `damaged_batches_that_had_been_taken_before_are_not_refused_too`, "a lost spool" in
`capture/checks/changes.py`, and `known_issue_a_power_loss_takes_spans_uncounted`.
