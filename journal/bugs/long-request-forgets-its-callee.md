# A long request's early call met nobody after its sector had moved

**Found by** the fault simulation, seeds 10,001,015 and 620,023.

**How it showed.** In the first, a request of 19 s was complete without a stored callee. In the second, one said `agent_silent` of an agent that had been prompt, and had stopped cleanly 32 s after the call.

**Cause.** Both callees had been sealed without their calls: one before the caller's first contact, and one while its agent was 30 s late. The seat that remembered them then lost the sector. The new seat asked whether it could have
forgotten a side by the end of the call's request, not of the call. And it asked only after it had let a call to a partly monitored address pass as unobserved.
In the second seed it had also never heard the host that had stopped, and took it to be behind.

**Fix.** A side may be forgotten if its own deadline passed before the seat took its sector, or if the lone span is older than its host's first contact. The span then says `sealed_apart` or `caller_apart`, also at an address with agents
behind only some connections, unless its own is proven to have none. A host that left after the call is not blamed.

**Tried.** Only thought through: passing answered stubs on when a sector moves. A lost seat cannot.

**Cost.** After a move, a long request's call of over 7 s before to the unmonitored part of such an address is marked, if its connection is not proven again by then.

**Test.** `a_long_request_is_not_complete_without_a_callee_that_was_given_up_and_forgotten` and `a_host_that_stopped_after_a_call_is_not_blamed_by_a_worker_that_never_heard_it`. Both were seen to fail first.
