# An address that many hosts have had lost its running owner

**Found by** an independent tester (a model).

**How it showed.** 24 earlier hosts had had an address, a node restarted, and the running host's agent was 3 s late. 52 of 250 requests were sealed apart from their callers, and named a machine that was gone.

**Cause.** An assembler keeps eight tenures of an address, and dropped the one that it had been told first. A new process is told in any order. Eight tenures also made the address pass for a container
bridge's, however long ago they had ended.

**Fix.** It keeps the eight that end last, or were claimed last. Only tenures at the time in question count towards a bridge.

**Cost.** None.

**Test.** `an_address_that_many_hosts_have_had_stays_with_the_running_ones_in_any_order`.
