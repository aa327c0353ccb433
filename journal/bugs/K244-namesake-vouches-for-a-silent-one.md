# K244: one agent vouched for a silent one of the same name

**Found by** an independent tester (a model), who also guessed the cause.

**How it showed.** Two machines with one host name stood behind a virtual IP, and one's agent was cut off for 45 s. 57 traces were complete without a side that was stored later.

**Cause.** The linker forgot an agent that was 6.5 s behind. The other's reports then proved that the host had no such callee.

**Fix.** An agent that took turns and left with no farewell gives its host a hole, until it takes turns again or for 2 minutes. Such a host's batches are not announced, since an announcement speaks for one agent.

**Rejected.** Holding the host's watermark would also delay and part the traces of the sound machine. Not built.

**Test.** `one_does_not_vouch_for_another_that_is_silent_until_that_is_back_or_long_gone`.

**Left.** Only the linker knows of the missed agent. A new owner or an express lane that begins during the silence does not.
