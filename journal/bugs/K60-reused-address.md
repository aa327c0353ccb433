# K60: a reused address passed as unmonitored

**Found by** an independent tester (a model), on `5935a2f`.

**How it showed.** After a rename or a reused address, calls to a known host were not observed, in complete traces.

**Cause.** An address that two hosts had claimed was nobody's once neither was heard.

**Fix.** It then stays with the last to claim it.

**Tests.** `a_reused_address_stays_with_its_last_host_while_that_is_silent`.
