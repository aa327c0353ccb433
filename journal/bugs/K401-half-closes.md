# K401: a client that half-closed after a pause failed

**Found by** an independent tester (a model).

**How it showed.** A client shut its sending half 20 ms after asking, and read its answer. All 43 calls were `gave_up`.

**Cause.** A FIN over 5 ms after the request was taken for a close.

**Fix.** In HTTP/1 and FastCGI the span waits for what follows the FIN. If the socket acknowledges an answer, it has no end and no outcome. A closed socket meets an answer with a reset, and still fails.

**Not taken.** A success: a proxy that passes on its user's close, or Node's `end()`, leaves [the same evidence](../two-truths-at-the-agent.md). Other protocols' clients half-close only in that way, so their timeouts stay failures.

**Tried.** Taking the outcome whenever a look found the socket still held. That mended all 43, where 3 whose answers took 1.5 s now fail. But by the code, the trace of a proxy before a frozen server
would then wait for the thaw, and lose the failure that names that server.

**Test.** `a_client_that_takes_its_answer_after_its_fin_has_neither_failed_nor_succeeded`.

**Cost.** A look for each such FIN. The watermark waits 100 ms for what follows it, or up to a second unless the socket is found closed.

**Left.** Within a pod or on a Unix socket there are no acknowledgements.
