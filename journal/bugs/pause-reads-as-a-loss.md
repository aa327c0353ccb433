# A clean restart read as lost spans

**Found by** an independent tester (a model).

**How it showed.** After a second `replay`, or a restart of an agent of an earlier release, reads said that spans "were lost", though the ledger had none.

**Cause.** The time between two streams is kept with the losses, since a spool may have been lost in it. An agent with its spool reports a gap, which is told instead, but these report none.

**Fix.** If the host's ledger has no lost span, the notice is "no agent ran, or spans of HOST were lost".

**Tried.** Leaving out the time after a clean end would give an all-clear over the pause of an agent that keeps no spool, and over a whole run that was never heard.

**Cost and limits.** A host that has lost any span gets the plain notice for its pauses too.

**Test.** `a_pause_between_two_runs_is_a_sure_loss_only_if_the_ledger_counts_one`.
