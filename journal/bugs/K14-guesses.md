# K14: a short connection's owner, and calls on an old TLS connection

**Found by** the project's own documents.

**How it showed.** Of two programs that both make very short connections to one server, either could get the other's
calls. Overlapping calls on a TLS connection that is older than the agent give false turns.

**Cause.** The socket was gone before the agent looked, and the caller was guessed. An old TLS connection shows neither
its handshake nor its content.

**Fix.** The eBPF filter that notes threads also notes the process that sends each SYN. If that has ended before it was
named, the guess is only among programs whose processes come and go.

**Tried.** For TLS, two requests that overlap have the same records as one request in two parts. Giving no spans until a
connection has proved itself would blind the agent to every database pool after its own restart, and was not built.

**Cost.** A few more instructions for each packet.

**Test.** "brief connections" in `capture/checks/owners.py`.

**Left.** Without `CAP_BPF` or before Linux 6.10 the owner is still a guess, and counted as one. So it can be when a SYN
waits for its neighbour's address. The TLS half is open:
`known_issue_overlapping_calls_on_an_old_tls_connection_give_a_false_span`.
