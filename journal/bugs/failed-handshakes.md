# Failed handshakes give the all-clear, or name the caller

- **Found by:** an independent tester (a model), on real services.
- **How it showed:** `calm` while nginx's host dropped half of all SYNs, and while it turned down the 40% of users who spoke only TLS 1.2. With an expired certificate on one of two instances, their caller was named surely.
- **Cause:** neither kind of handshake left a record at the server, and half of a service's traffic may go for harmless reasons.
- **Fix:** the server's agent makes a mark, at most one a second, for a SYN that comes again unanswered and for an alert that ends a TLS handshake. An entry is unusual if those rise while its requests fall.
  Calls that are missing lead to a callee whose marks have risen, with a hedge, since either end may have the wrong certificates. The tester's three incidents now give `unknown`, `unknown` and the callee.
- **Tried:** nothing else was built. A refusal's span would accuse an entry whose backlog is full because of its database, and would pass for a call that its caller's agent had lost.
  Hedging whenever calls in TLS are missing would hedge every bug that comes before such a call.
- **Cost:** one small trace a second for a port that is scanned. A file gives no marks for SYNs.
- **Left:** the client has no span, so traces name the caller. A failed call for it needs the alerts of spare connections and health checks told apart. If the callee has no agent and some calls get through,
  the overview names the caller too: `known_issue_handshakes_that_fail_with_an_unmonitored_callee_do_not_name_the_caller_surely`.
- **A span for the client was weighed again, and not built.** A failed `connect` would be blamed as any dropped connection is: surely, on the callee. But a caller whose list of authorities is broken sends the same alert as one that
  meets an expired certificate, so one sure wrong answer would replace another. A span with no outcome would make the calls no longer missing, which is what leads to the callee today. It needs a hedge in blame at the same time.
- **Test:** `a_tls_handshake_that_either_end_breaks_off_marks_the_server` in `crates/1-host/capture/tests/files/opaque.rs`; `users_whose_handshakes_fail_get_no_all_clear_and_a_scanner_does` and
  `calls_that_are_missing_lead_to_a_callee_whose_handshakes_fail` in `crates/3-serve/api/tests/api/`. Each was seen to fail first. `crates/1-host/capture/checks/live.py` drops SYNs under a live agent.
