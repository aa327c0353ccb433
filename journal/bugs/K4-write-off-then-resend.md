# K4: spans are stored twice after a write-off (partly fixed)

**Found by** an independent tester (a model), on `5935a2f`.

**How it showed.** Blobs were written off and the last shipments came again: 109 and 52 spans were in two traces.

**Cause of the part that is fixed.** Receipts may name the ordinals of a lost pack. When it was sent again, a new linker left those spans out, but a running one did not. Every job now does.

**Test.** `a_pack_that_is_written_off_and_sent_again_puts_no_span_in_two_traces`, which stored 2 spans twice before.

**Tried and undone.** Placing each arrival by its agent's counts, and dropping batches that were counted as missing. It did not help the simulated run, and with it the tester's script stored 259 spans twice. By reading, it would also drop pending batches of an agent that has ended, once their checkpoint is lost.

**Left.** With three of six nodes gone, a checkpoint may be lost too. The batch numbers go with it, so a later repeat looks new. A report can also have a lost pack's spans counted as missing while their numbers still look new. And if an agent's spool is lost as well as its pack, its next spans get ordinals that receipts have used, and as many are left out.
