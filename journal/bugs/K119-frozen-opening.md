# K119: a frozen callee left no span during the opening

**Found by** an independent tester (a model).

**How it showed.** 15 attempts of `curl`, `psql` and `mariadb` each waited 2 s for a listener that never accepted. None
had a span.

**Cause.** No call begins at a TLS hello, at PostgreSQL's SSLRequest, or while a client waits for MySQL's greeting.

**Fix.** Such a wait becomes a `connect` span once it has lasted 0.6 s or its connection breaks. It succeeds at the
first byte from the server.

**Tried.** At first a client that left its hello after 5 ms had failed. Go's client drops its spare connections so, and
600 good calls gave over 300 failures. Within 0.6 s such a span now has no outcome.

**Test.** `an_opening_that_a_frozen_server_leaves_unanswered_is_a_failed_attempt_to_connect`.

**Cost.** An unanswered opening holds the watermark back for up to 0.6 s, as a SYN does.

**Left, and not taken.** Failing every silent connection would fail pools' spare connections and health checks. So a
greeting is expected only on port 3306 or from a server that has sent one. A MySQL on another port that froze before the
agent started still gives no span.
