# An address that two running hosts claimed passed as unmonitored

**Found by** seed 1000016, which draws a reused address and a restart of its host's agent.

**How it showed.** A request whose caller's record was lost in the restart was complete, as if it came from a host with no agent.

**Cause.** While two claimants were heard the address had no owner, and no owner was taken to mean no agent.

**Fix.** Such an address is monitored, so a span that meets nobody there gets `caller_missing` or `callee_missing`, with no host named.

**Cost.** An unmonitored peer that shares its address with two monitored hosts has its calls marked for 30 s.

**Test.** `an_address_that_two_running_hosts_claim_is_not_unmonitored`.
