# K19: the override passed over a refusal

**Found by** an independent tester (a model).

**How it showed.** A cut-off or early-upgraded node obeyed it after the majority had refused: 6,054 of 9,000 acknowledged spans went, uncounted.

**Cause.** The refusal was a 503, so the command went on to the next address.

**Fix.** The command asks every node first, a refusal is a 409, and the order is then given once. A node also refuses if a fit majority answers, or a member speaks another protocol.

**Test.** `an_override_is_refused_while_a_majority_is_only_between_leaders`. The round of questions in the command has no test of its own.

**Cost and limits.** The command needs every node that answers it to be of this release.
