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

**Left.** The saved models tell a next owner to wait too. A host that is new, or whose models were dropped after 10 minutes of silence, is not waited for:
`known_issue_a_new_hosts_spans_wait_for_its_first_anchor`.
