# A host that was renamed back had its calls blamed on the name between

**Found by** an independent tester (a model).

**How it showed.** While its agent was cut off, 715 of 980 traces said `callee_missing` and named a host that had stopped.

**Cause.** When no claimant of an address was heard, it went to the one with the latest first contact, which a returning name never renews.

**Fix.** A host that has not stopped comes before one that has.

**Test.** `a_reused_address_stays_with_its_last_host_while_that_is_silent`.
