# K465: the TLS check took a true span for a false one

**Found by** running `.ci/checks/tls` again and again on busy cores.

**How it showed.** In 2 of 6 runs some clients had 1 to 7 successful `connect` spans beside their calls.

**Cause.** Their servers took over 0.6 s to answer a hello, and such a wait is meant to have a span (K119).

**Fix.** The check was wrong. It now passes over a client's `connect` that succeeded and took that long, and no other span.

**A second reliance on time.** In 1 of 10 runs a `curl` that lives for a second was not read, which the check needs to show that an agent was at work. The cause was not found.
In 60 more tries on busy cores it was read within 50 to 250 ms. A guess: to place a uprobe the kernel waits for other processes' locks, and those were starved.
That one `curl` now goes on until it is read, for up to 30 s. So a process that is never read still fails the check, but one that is read late does not.

**Left.** In one run, with four other live checks on the same four cores, one of Java's unread calls was not joined to its server's span.
A guess: nginx paused for 250 ms within that long response, which ends an unread call. The check still fails then.
