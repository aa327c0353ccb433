# A silent machine among namesakes passed as unmonitored

**Found by** an independent tester (a model).

**How it showed.** Three agents ran under one name, and one was cut off for 15 s. About 20 complete traces called its address unobserved, and lacked their stored callees.

**Cause.** Each batch's addresses were taken for all that the host has, so every batch lost the others' addresses. Only the silent machine did not gain its own back.

**Fix.** An address that is lost three times in 5 s is shared. It is renewed every 30 s, and lost only 150 s after that.

**Tried.** Tying each address to its stream was weighed. A stream whose spool is lost never ends, so its addresses would stay for good.

**Cost.** An address that such a machine really gives up stays with the name for up to 150 s. The catalog gains: each of their batches used to be a change.

**Test.** `a_silent_machine_keeps_its_address_while_others_ship_under_its_name`.
Written with the fix, and not run without it. Only the script showed the fault.
