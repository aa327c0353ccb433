# All-clear over a period in which an agent dropped spans

- **Found by:** an independent tester (a model).
- **How it showed:** the overview was `calm`, with no warning, while the ledger counted the period's spans as dropped.
- **Cause:** only gaps in capture had times. Drops, refusals and batches lost in a restore were totals, which no period could
  be held against. Of the gaps, only the longest counted, and an overload leaves one of 250 ms with each batch.
- **Fix:** a host's book notes when each arrival shows a loss: a rise in the agent's drops, a refused batch, missing batches,
  or the time between two streams. The periods are in its checkpoint and in the status, as `losses`. The API adds up each host's
  gaps, and its losses, within the period. The agent joins gaps that touch, so that 64 of them cover more than 16 s.
- **Tried:** having the agent report a gap for a full spool is exact, but leaves out older agents and the cluster's own refusals.
- **Cost:** a drop is placed anywhere since the agent was last heard, so a spool that fills at the end of a cut marks all of the cut.
  A host that drops a span in every batch, as for a name that is too long, never gets an all-clear.
- **Test:** `each_kind_of_loss_gets_its_time_and_a_next_owner_knows_it` in `crates/2-trace/pipeline/src/books/tests.rs`, and
  `time_that_was_not_seen_gets_no_all_clear` in `crates/3-serve/api/tests/api/all_clear.rs`.
