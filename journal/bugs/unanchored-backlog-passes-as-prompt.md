# A restarted agent's backlog was dated by its former clock

**Found by** an independent tester (a model).

**How it showed.** A host 60 s behind rebooted with its clock put right, while it was cut off for 30 s. 310 of about 450 overdue traces were complete,
up to 32 s late.

**Cause.** Batches that are cut before an agent's first answer have no anchor, and took the offset of its previous start.

**Fix.** The linker holds them until an anchored batch follows, which is a quarter of a second after the agent is heard again. They then go by its
clock.

**Tried.** Only thought through: taking the offset to be zero. That is as wrong for a clock that stayed off.

**Cost.** Up to 500,000 spans of a host are held, and are then linked in one step.

**Test.** `a_restarted_agents_spans_wait_for_its_first_anchor`. The tester's script finds 0 of 432, and 0 of 427 with the clock set ahead.

**New hosts.** The linker does not wait for a host that has never had an anchor. So the agent now dates these batches itself: it remembers the monotonic time of each cut, sends only its greeting until it has an answer,
and adds the anchor as it sends. That is also right if the clock was set in between. `cut_ns` stays as it was, since a repeat is told by it, so ingest no longer takes it on trust to
[learn the time](../cluster-time.md). Making the linker wait for every new host was rejected: a fleet that starts before its cluster would have all its backlogs held in memory. It costs one more encoding of each such batch.
The test is `batches_that_were_cut_before_any_answer_get_the_anchor_of_the_clock_that_timed_them`.

**A backlog that breaks off.** A tester then cut the link again in the middle of the backlog. After 6.5 s of silence the linker let the held batches go under the former clock, and 304 of 510 overdue traces were complete.
An agent of this release has dated them. For any other, what is let go without an anchor is now marked `late`, and may still be misdated. Holding on would leave a dead host's spans pending for ever.
The test is `a_request_that_cannot_be_dated_does_not_pass_as_in_time`. At first the batch that a new owner makes for a long request's spans counted as unanchored too, and such requests were falsely `late`.
Only an agent's own batch counts now, as `a_ten_minute_request_outlives_every_node_and_does_not_pin_the_ingest_log` shows.

**Left.** Later agents date every batch, also one from an earlier start or release. That leaves an agent of `f070e7d` or older, on a host that is new or whose models were dropped after 10 minutes of silence:
`known_issue_a_new_hosts_spans_wait_for_its_first_anchor`.
