# K728: signs of refusals count as an instance's requests

**Found by** an independent tester (a model). It is open.

**How it showed.** While a service kept crashing, its page had 6,765 requests by instance and by version, and 6,743 by route. Its search for failed requests found 85, and the page counted 76.

**Cause.** A host tells of about one refusal a second, as a span named `connect`. Routes leave those out, and the roll-ups of instances and versions do not.

**Not tried.** Leaving them out there too. By reading, they are all that ties refusals to a version or a zone, so they need a count of their own in those roll-ups.

**Test.** `known_issue_a_services_instances_count_as_many_requests_as_its_routes_while_it_refuses`.
