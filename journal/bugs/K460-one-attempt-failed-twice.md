# K460: one attempt failed twice

**Found by** `.ci/checks/agent`, now and then.

**How it showed.** Three `curl`s were killed while they waited for a frozen nginx's TLS hello, and nginx was thawed. One had two failed spans.

**Cause.** Its close ended its `connect` span. The thawed server then sent its hello, read that close and closed too, which passed for a broken handshake.
Usually the client's host meets the hello with a reset, and the connection is forgotten first. On a busy core, or with any delay on the path, the close comes before that reset.
With the client's resets dropped by its firewall, 3 of 3 attempts failed twice.

**Fix.** A call that a server's bytes or its close begin has no span at a client that has left. That is in `Calls::begin`, so it holds for MySQL's refusal in place of a greeting and for a broker's delivery too.
A handshake ends with its client's close, so its server gets no mark either.

**The same mistake elsewhere.**

- A refused client certificate failed both the handshake and a request that a batch had listed. The listed span now becomes the handshake's.
- An error with which a MySQL server says why it closes was counted as a stray response. That is from the code: the check's MariaDB did not show it.

**Tests.** `attempts.rs`, above all `no_attempt_fails_twice_whatever_follows_its_end`: 3,000 seeds over 18 openings. 40,000 passed once.

**Cost.** A consumer that shuts its sending half after a pause, and goes on reading, has no spans for later messages.
