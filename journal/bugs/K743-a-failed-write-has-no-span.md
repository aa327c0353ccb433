# K743: a call whose write fails has no span

**Found by** an independent tester (a model). It is open, and `1cf00ac1` has it too.

**How it showed.** A client wrote on a kept connection that its server had reset, or on a closed Unix socket. 39 of 39 such traces were complete and sure, with `own_error` at 1.0, and the overview surely named the caller. A close by FIN is rightly `dropped`.

**Cause.** The write sends no packet, and `sock_send_length` reports only writes that succeed.

**Tried, and held back.** The probe reports a write that fails with `EPIPE` or `ECONNRESET`. If that socket's last call was answered, the agent counts it and declares a loss of that instance at that moment.
It makes no span, since such a write may as well be a goodbye, such as TLS's `close_notify`.

In one run each, 0 of 39 and 0 of 28 such traces were sure. They said `unrecorded_call` at 0.5, the overview hedged, and a run with no closes had no count.
It changes a hot probe and can mark traces in any crash, and there was no time for the checks `probes`, `agent` and `shop`. It would not help without probes.

**Test.** `known_issue_a_write_to_a_peer_that_has_gone_is_reported`.
