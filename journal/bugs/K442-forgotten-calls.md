# K442: after many timeouts, long callees passed for users' requests

**Found by** an independent tester (a model), who also found the cause.

**How it showed.** Hosts gave up 70 calls a second, and a node was drained. 8 callees of 55 s, behind a NAT that users pass too, were complete and sure with no `caused_by`.

**Cause.** A checkpoint keeps a host's last 2,000 given-up calls, for 2 minutes. Nothing told a sector's next seat that there had been more.

**Fix.** The book keeps, for each method, when the last call that it no longer saves had ended. Every seat is told at each new view.
A request that began by then, lasted into the view and meets no call says `peer_unproven`. It must have that method, or come from an address that has led to agents.

| Option | Against it |
| --- | --- |
| A larger table | It overflows too, and every checkpoint pays for it |
| A hole in the caller's coverage | A route learns its hosts from joined calls, so it does not know one whose calls all time out |

**Tests.** `a_next_owner_knows_until_when_calls_were_given_up_that_it_does_not_have` and `a_long_request_whose_call_may_be_forgotten_does_not_pass_for_a_users`.

**Cost.** A user's request of that method and time is marked too. The callee does not get its `caused_by` back.
