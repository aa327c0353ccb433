# A66: the map said that a broker has no agent, or that its agent is silent

**Found by** a model, among the limits that the journal admitted. The second form showed when the mixed stack was first followed into its pages:
Celery asks RabbitMQ for no confirmations, so the broker had 15 spans for 218 calls.

**Cause.** A broker has a span only for what it answers. The map took calls without spans for proof of a missing or silent agent.

**Fix.** A fourth value of `seen`, `unrecorded`. An address has it if an agent has declared that host's address, or has seen a service answer there.
A service has it if only sends lack their spans.

**Tests.** `the_map_knows_the_agent_of_a_broker_that_has_no_span`, and `mixed-stack.js` on a real RabbitMQ.

**Cost.** A confirming broker whose agent is silent is "not recorded" too. The answer's coverage names that agent.
