# A request through a NAT was complete without its stored caller

**Found by** the fault simulation, in seed 10300089.

**How it showed.** In a cluster's first seconds a call went through a NAT to a host that made its first contact 5 s later. The call was sealed as not observed, which is a known limit.
Its request then came, and was complete as a user's.

**Cause.** Not the restore, which came half a minute later. A node had joined in between, and the call's sector had moved to it. It knew that the request came too late to meet its call, and marks such
a request if its address has led to an agent. But no call from that NAT had been joined yet.

**Fix.** An address that the fleet calls counts too, as it already does in telling a proxy from a user. The request says `caller_apart`.

**Tried.** Only thought through: marking every such request whose address is not proven. That would mark users' requests in the backlog of any agent that starts before its cluster.

**Cost.** Users who come through a balancer that the fleet also calls get `caller_apart` on requests from before their host's first contact, or that come over 7 s late across a change of view.

**Test.** `a_request_from_before_its_hosts_first_contact_is_not_complete_without_its_call_through_a_nat` failed before the fix. The seed runs as before, and passes.

**Left.** A seat that has heard of no call to that address yet cannot tell the request from a user's.
