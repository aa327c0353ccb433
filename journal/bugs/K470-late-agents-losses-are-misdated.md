# K470: a late agent's losses were shown at the wrong time

**Found by** the fault judge, once it checked the periods of loss.

**How it showed.** An agent that was 5 s late dropped spans in second 3. The status had the loss in second 8, so reads of second 3 did not warn. About one seed in ten had this.

**Cause.** The period ran from the agent's last shipment to the one that counted the drop.

**Fix.** It begins at the stream's last watermark.

**Test.** `a_late_agents_loss_is_shown_at_its_own_time`.

**Left.** It still ends when the count came, so for a late agent it is longer than the loss.
