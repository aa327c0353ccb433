# K104: `instances` and `clocks` lack hosts, and a hang is lost in a restart

- **Found by:** an independent tester (a model).
- **How it showed:** around nodes' restarts, 16 of 546 answers of `instances` and 8 of 670 of `clocks` were 200 with hosts
  missing, some with none of 24. The overview reads what is open from the same reports, so it was `calm` over a hang that began before.
- **Cause:** a node answered with what its linkers had, which is nothing while it loads its books or before a host's first
  step. A flush, after 6.5 s of an agent's silence, also emptied the list of what is open, and silence counts only from 15 s.
- **Fix:** each node says for which groups of hosts its answer is whole, and the asker tries for 2 s to cover all, or fails.
  The last reports are in the checkpoint, so a next owner has them at once, even of a late agent. A flush keeps what was open, until the agent has been
  silent for 20 s. Clocks come from every owner, and are whole once its assembler has heard each host that is shipping.
- **Cost:** a few hundred bytes for each instance in a checkpoint. `clocks` asks every node. Both routes answer 503 for some seconds after a node dies.
- **Test:** `a_next_owner_answers_with_the_last_reports_and_not_for_a_host_that_has_none` in `crates/2-trace/pipeline/src/books/tests.rs`,
  and `what_was_open_stays_so_when_a_silent_host_is_flushed` in `crates/2-trace/pipeline/src/linking/tests.rs`.
