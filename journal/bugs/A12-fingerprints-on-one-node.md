# A12: a reverted machine's spans passed for repeats while one node was down

**Found by** a model that read the journal's limits.

**How it showed.** A host's owner was killed, and the host went back to a snapshot. Its batches up to the first answer were passed over as `unverified_repeats`.

**Cause.** Fingerprints older than two minutes were on the owner's disk alone. And nobody looked for them while the host's book was between two owners.

**Fix.** Each filing also goes to a second node. A node that cannot reach the book asks all others itself, if the shipment is old and is all that its agent has.
Asking for every old shipment would make each node list its files once for each host after any outage. Waiting for the absent node would stop the host's present.

**Test.** `a_reverted_agents_spans_are_stored_while_the_node_with_its_fingerprints_is_down`, 0 to 10 s after the kill.

**Cost.** The same room holds half as many days.

**Left.** Both nodes down, a second revert while the book is away, and a stream that 64 later starts have folded.
