# K465: the TLS check took a true span for a false one

**Found by** running `.ci/checks/tls` again and again on busy cores.

**How it showed.** In 2 of 6 runs some clients had 1 to 7 successful `connect` spans beside their calls.

**Cause.** Their servers took over 0.6 s to answer a hello, and such a wait is meant to have a span (K119).

**Fix.** The check was wrong. It now passes over a client's `connect` that succeeded and took that long, and no other span.

**A second reliance on time.** In 1 of 10 runs a `curl` that lives for a second was not read, which the check needs to show that an agent was at work. The cause was not found.
In 60 more tries on busy cores it was read within 50 to 250 ms. A guess: to place a uprobe the kernel waits for other processes' locks, and those were starved.
Three `curl`s now run in turn. Each must be read within its first 20 calls. At first two were enough, which a reviewer (a model) found weaker than the check had been.

**A short span (WB23).** In 2 of 14 runs one of Java's unread calls was not joined to its server's span, both times for the response of 200 KB. A pause of 250 ms ended an unread call, even within a record,
as when its client is slow to read. Such a pause now ends nothing, and one after a full record must last a second: `a_long_response_goes_on_past_a_pause_within_a_record_or_after_a_full_one`.
That this was the cause in those runs is an inference.

**A spare connection.** In 1 of 14 runs the client on rustls had a `handshake` with no outcome beside all its calls. The manual gives that to a connection that is closed unused, as a pool may do with one
that has lost a race. The check now passes over such a span of that client alone, if its connection has no other at either end. That run's packets were not kept, so that it was such a connection is an inference too.
