# A new agent's calls through a NAT passed for a user's

**Found by** the fault simulation, seeds 10,100,011 and 10,100,093.

**How it showed.** Just after a host's first contact, callees of its calls were complete roots.

**Cause.** Their connection had been found to lead to no agent before that contact. Only calls to such an address waited for new hosts, and requests from it did not. A host also counted as new from its agent's start, by the catalog,
which was 5 s before any node answered it, and so before the proof.

**Fix.** Requests wait too. A running seat dates a first contact from when it is told.

**Cost.** For 2 minutes after any host's first contact, users' requests wait for that host, about a second if it is prompt.

**Test.** `an_agent_that_is_installed_behind_a_nat_is_waited_for_on_its_old_connections`, and the first seed. Both were seen to fail without the fix.

**Left.** Before the first contact, a callee behind a NAT that other agents use says `caller_missing`, though its call may be stored later. The records are those of a lost call:
`known_issue_a_call_through_a_nat_before_its_hosts_first_contact_is_not_denied`.
