# N10: an hour after its agent dies, a host that still serves is forgotten

**Found by** reading, and shown by two independent testers (models) with fast clocks.

**How it showed.** After 65 minutes, 340 of 340 traces lacked their callee and were complete and sure. No answer was partial, and the agent's alert had ended.

**Cause.** The fix for vanished machines took an hour of silence as proof that the machine had gone. It looked at no sign of the machine itself.

**Fix.** A call that is answered at the host's own address, with a method that its services used to serve, is such a sign (`Fleet::was_served_by`). It keeps the host for another hour, for its own requests too.
Workers tell the status when they last saw one, so the alert and partial answers last as long. What an absent host ran is kept for as long as the catalog has its address, and goes into checkpoints.

| Option | Outcome |
| --- | --- |
| Any traffic at the address keeps the host | Not built. A balancer that takes the address would keep a dead machine for ever |
| Only extend the hour while calls are seen | Not built. The tester's script has no traffic during that hour, nor has a nightly job |
| Go by the route's hosts alone | Failed its test after an hour. A marked call teaches its route nothing, so the route expired. Only calls that cannot be read go by it now, and they keep it |

**Left.** A host that only makes calls and serves none is still forgotten, as its requests look just like those of a machine that took its address. So is one that is reached only through a virtual IP,
or only in unread protocols with over an hour between calls.

**Cost.** A few names for each vanished machine, until the catalog forgets it. A machine with no agent that takes over both the address and the service keeps its traces marked until the old host is retired.

**Test.** `a_host_whose_service_still_answers_has_not_gone`. `a_machine_that_has_gone_hides_no_request_and_stops_mattering_by_itself` passes unchanged.
