# K14: a short connection's owner, and calls on an old TLS connection

**Found by** the project's own documents.

**How it showed.** Of two programs that both make very short connections to one server, either could get the other's
calls. Overlapping calls on a TLS connection that is older than the agent give false turns.

**Cause.** The socket was gone before the agent looked, and the caller was guessed. An old TLS connection shows neither
its handshake nor its content.

**Open.** A fix for the owner was built and undone. The eBPF filter that notes threads also noted the process that ran
when each SYN passed, and 400 of 400 brief connections then had their owner. But a SYN that waits in a send queue passes
under another process. On a shaped link an independent tester (a model) saw up to 397 of 9,600 calls vanish uncounted,
and others go to bystanders. A forking server also gained a second name. A counted guess is the lesser fault.

**Tried.** For TLS, two requests that overlap have the same records as one request in two parts. Giving no spans until a
connection has proved itself would blind the agent to every database pool after its own restart, and was not built.

**Test.** "brief connections" in `capture/checks/owners.py`, and
`known_issue_overlapping_calls_on_an_old_tls_connection_give_a_false_span`. Both expect the fault.
