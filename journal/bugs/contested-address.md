# An address that two running hosts claimed passed as unmonitored

**Found by** seed 1000016, which draws a reused address and a restart of its host's agent.

**How it showed.** A request whose caller's record was lost in the restart was complete, as if it came from a host with no agent.

**Cause.** While two claimants were heard the address had no owner, and no owner was taken to mean no agent.

**Fix.** Such an address is monitored, so a span that meets nobody there gets `caller_missing` or `callee_missing`, with no host named.

**Cost.** An unmonitored peer that shares its address with two monitored hosts has its calls marked for 30 s.

**Test.** `an_address_that_two_running_hosts_claim_is_not_unmonitored`.

**A silent claimant.** Seeds 3,300,018 and 3,300,050 cut one of the two off. The other then owned the address, and `caller_missing` named it for the silent one's stored calls. A span that would be called missing now waits for every claimant
that is behind, and at its deadline names that one. So for 2 minutes after a host dies and its address is reused, a call that its successor really lost says `agent_silent` of the dead host. The test is
`a_silent_hosts_call_is_not_put_down_to_another_that_claims_its_address`, which was seen to fail first. A host that is silent for longer is taken to be dead: see [the limits](../assembly-limits.md).
