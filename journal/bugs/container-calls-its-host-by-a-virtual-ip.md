# A container's call to its own host through a virtual IP has no answered server span

**Found by** an independent tester (a model). It is open.

**How it showed.** A container called a server in its host's namespace through destination NAT, as with a Kubernetes service whose backend has `hostNetwork`.
With `bridge-nf-call-iptables=0`, none of 20 requests had a server span, and nothing was counted. With 1, all had one with no outcome, and the answers were `missed_bytes`.

**Cause.** With 1, the server's real address shows on requests only, and that copy speaks for the server. With 0 it probably shows on no interface, so no server is looked for.

**Why it is open.** No fix was tried. One would change which copy of a translated connection speaks for an end, where
[earlier changes](copies-of-a-translated-connection.md) broke ordinary traffic, and no tester was left to check it.

**Test.** `known_issue_a_server_whose_address_shows_on_requests_only_has_no_answers` shows the form with 1. The other has no test.

## The same tester's other leads

None was fixed.

| Lead | Seen again | Test |
| --- | --- | --- |
| A connection that is older than the agent, and translated within its host, has no outcomes. Only a handshake pairs its two directions | Yes | `known_issue_an_old_connection_that_is_translated_within_its_host_has_no_answers` |
| A host that only forwards gives a false failed client span, at times a local service's, when a pool calls after the server's close | Yes | None |
| A host's call to a remote server through its own destination NAT is mostly `unknown`'s | Not in one run of that route and two others | None |
| With 700 local ports and `bridge-nf-call-iptables=1`, a backend that is reached by several addresses lost and doubled spans in one run | Not tried | None |
| Any path with gRPC's content type is kept whole if it has another sign of gRPC, such as `te: trailers` | Not tried. `docs/protocols.md` says so, and now the README does | None |
| `connections_with_guessed_owner` is about 18% higher behind NAT, though owners are right | Not examined | None |
