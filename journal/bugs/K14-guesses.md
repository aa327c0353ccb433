# K14: a short connection's owner, and calls on an old TLS connection

**Found by** the project's own documents.

**How it showed.** Of two programs that both make very short connections to one server, either could get the other's
calls. Overlapping calls on a TLS connection that is older than the agent give false turns.

**Cause.** The socket was gone before the agent looked, and the caller was guessed. An old TLS connection shows neither
its handshake nor its content.

**Fix, for TLS.** Two requests look like one in two parts, and two responses like one in two parts, but both together are
rare unless calls overlap. Each must also have more records than that end's shortest turn: without that, Python's client
and server, which always write a head and then a body, lost 200 of 200 spans. On that sign an old connection gives marks in place of spans, and is counted, until 16 turns
have been plain or a second silent. These are 3,000 calls with random gaps and durations, answered in any order:

| Mean gap and duration | True and false spans before | After |
| --- | --- | --- |
| 2 s, 50 ms | 2,896 and 39 | 2,840 and 1 |
| 200 ms, 50 ms | 2,178 and 289 | 204 and 7 |
| 50 ms, 50 ms | 1,114 and 766 | 0 and 0 |
| 10 ms, 50 ms | 291 and 1,279 | 0 and 0 |
| 2 ms, 20 ms | 134 and 1,393 | 6 and 104 |

**Cost.** True spans near a sign are lost with the false ones. So are those of a connection whose two ends both write
only some messages in parts, with pauses.

**Open.** A fix for the owner was built and undone. The eBPF filter that notes threads also noted the process that ran
when each SYN passed, and 400 of 400 brief connections then had their owner. But a SYN that waits in a send queue passes
under another process. On a shaped link an independent tester (a model) saw up to 397 of 9,600 calls vanish uncounted,
and others go to bystanders. A forking server also gained a second name. A counted guess is the lesser fault.

**Tried.** Calls that overlap evenly have the very records of calls that take turns, after one request in two parts.
Two that overlap from the first bytes seen have those of one call whose ends always write a head and then a body. No rule on
packets can be right for both of either pair. A count of such turns would be a count of Python's every call. Either half of
the sign alone would silence every client or server that writes a header and then a body. Giving no spans until a
connection has proved itself would blind the agent to every database pool after its own restart, and was not built.

**Test.** `overlapping_calls_on_an_old_tls_connection_give_no_span_until_they_take_turns_again`. "brief connections, no CAP_BPF" in
`capture/checks/owners.py`, `known_issue_calls_that_overlap_evenly_on_an_old_tls_connection_give_false_spans` and
`known_issue_calls_that_overlap_from_the_first_bytes_seen_of_an_old_tls_connection_give_a_false_span` expect
the faults that are left.
