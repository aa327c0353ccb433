# K505: a hung request's id "was never seen"

**Found by** an independent tester (a model), who searched by the id of a request that hung for 30 s. Its finished call was stored, and pending.

**Cause.** Only traces are searched, and the answer's coverage counted nothing that is still open.

**Fix.** While the status shows a request that has been open for over a second, and for 10 s after, the answer is `out_of_reach` and names its host and age.

**Test.** `no_id_is_denied_while_a_request_hangs`.

**Not chosen.** Searching the pending spans. The hung request itself is still at its agent, so a miss there would prove nothing either.

**Cost.** A fleet that always has a long poll open never says "never seen" for a period that reaches that poll's start.
