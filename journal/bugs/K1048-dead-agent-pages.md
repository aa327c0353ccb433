# K1048: a dead agent paged a team whose requests all succeeded

**Found by** an independent tester (a model).

**How it showed.** The agent of `orders` died. A minute later `hints`, which had always failed a fifth of its calls to no user's harm, got a critical incident.

**Cause.** After 30 s, calls from a silent host count as users' requests, so that an outage behind it still pages. The steady errors then looked like a new rise of failed requests.

**Fix.** Failures make no incident if no entry that reaches the culprit fails a larger share than it did, and most of their traces may come from a silent host. A rise among those calls pages as before.

An independent tester (a model) then got the same page beside another callee's outage, in 5 runs of 11 and in none of 6 on 0.3.0. The entry failed for that outage, which made the bystander's failures "certain",
and certain failures now page beside an incident. Those of a service that fails no more than it did are no longer certain while another service has failures too.

**Not taken.** Never declaring a culprit that "fails no more of its calls than it did". A caller that loses its fall-back gives the same doubt, and its users do fail.

**Left.** The overview still counts those calls as requests, and names the callee with that hedge.

**Cost.** Twenty traces are read at each look that accuses a service of steady failures.

**Test.** `a_dead_agent_pages_only_if_more_of_its_hosts_calls_fail_than_did`.
