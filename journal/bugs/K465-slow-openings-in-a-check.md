# K465: the TLS check took a true span for a false one

**Found by** running `.ci/checks/tls` again and again on busy cores.

**How it showed.** In 2 of 6 runs some clients had 1 to 7 successful `connect` spans beside their calls.

**Cause.** Their servers took over 0.6 s to answer a hello, and such a wait is meant to have a span (K119).

**Fix.** The check was wrong. It now passes over a client's `connect` that succeeded and took that long, and no other span.

**Left.** In one of those runs, with four other live checks on the same four cores, one of Java's unread calls was not joined to its server's span.
A guess: nginx paused for 250 ms within that long response, which ends an unread call. The check still fails then.
