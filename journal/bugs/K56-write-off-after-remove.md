# K56: `write-off` straight after `remove --force` denies the loss

**Found by** an independent tester (a model), on `5935a2f`.

**How it showed.** The command said that nothing was lost, and seconds later `status` listed lost blobs.

**Cause.** A removed node counts as a holder until the leader's next review, which comes once a second.

**Fix.** The order makes that review first.

**Cost.** One more barrier for each `write-off`.

**Test.** `a_write_off_straight_after_a_forced_removal_sees_the_loss`.
