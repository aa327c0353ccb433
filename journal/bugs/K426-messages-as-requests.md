# K426: until `finish-upgrade`, consumers' work counted as users' requests

**Found by** an independent tester (a model). 384 of an overview's 1,146 requests were `process orders` and `process receipts`.

**Cause.** Until the order, agents leave out the sections that old nodes cannot read. The mark of a message is among them, and the roll-ups asked only for that.

**Fix.** A root with no facts at all, whose name begins with the word `process`, counts as a message's too.

**Not chosen.** Deciding by the name alone as roll-ups are read. That would mend stored counts too, but takes a real method of that name from the requests, whatever its protocol.

**Tried in vain.** Asking for no status of success too. The simulator's consumers have status 200, and all 384 still counted.

**Test.** `a_consumers_work_that_came_without_facts_is_no_request`.

**Long polls** lose their mark too, and counted as latency. A span with no facts now waits if its command always does, such as `BLPOP` or Kafka's `poll`
(`a_long_poll_that_came_without_facts_has_no_latency`).

**What is left.** Nodes that are not yet upgraded count as before. `XREAD` and `getMore` wait only by their arguments, so until the order a wait and a slow query leave the same span.
Taking all of them for waits would hide slow queries.
