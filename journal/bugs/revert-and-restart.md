# A reverted agent that restarted before its first answer lost its spans with no count (partly fixed)

**Found by** the project itself, while fixing K30.

**How it showed.** The next start ships what was cut since the revert in an ended stream, under used numbers whose cuts are forgotten. All of it passed for repeats. If it had cut more than the original,
its report also replaced the original's: 13,000 spans were counted where 11,000 were made.

**Cause.** An old copy of the disk ships its repeats in just the same way, and those must not count (K68).

**Fix.** An old copy holds only what the stream had waiting at some moment, and the reports bound that. The owner keeps the stream's largest backlog. A batch that lies further than that behind the oldest one in its spool
cannot be a copy's, so it begins a branch and is stored. Those before it are counted as missing. Agents and the wire are unchanged.

**Tried.** Counting every doubtful batch of an ended stream would bring K68 back. Bounding by the reports' own `in_flight` alone is unsound, as an answer can come while the next batch is being written.

**Cost.** One number for each stream in a checkpoint.

**Left.** Nothing is found if the spool holds less than about three times the stream's largest backlog, which is a second or two unless it has been through an outage. Nor if the stream already has a branch, was folded, or began before this
release. `known_issue_they_are_counted_too_if_the_agent_restarts_before_that_answer` has such a backlog. What a revert and a restore both forget is known to nobody who is left (K30).

**Tests.** `a_reverted_agent_that_restarts_before_its_first_answer_has_its_spans_stored_or_counted` in the catalog's `spools.rs`. Two tests beside it ship every state of a spool as an old copy, and require that nothing is added.
