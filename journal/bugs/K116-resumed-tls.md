# K116: a slow call on a resumed TLS 1.3 session looked instant

**Found by** an independent tester (a model).

**How it showed.** Seven of eight calls of 1.5 s had spans of 0.1 to 0.3 ms.

**Cause.** A ticket that crossed the first request was taken for its response. Only a second ticket undid that, and
OpenSSL sends one on resumption.

**Fix.** If the ServerHello has `pre_shared_key`, and the server's flight had no record to spare for a ticket, its next
record is a ticket.

**Test.** `the_ticket_of_a_resumed_session_is_no_response`.

**Cost.** A server that resumes, sends no new ticket and answers in one record has its first call joined to the next.

**Left, and not taken.** A single ticket after a full handshake, as Java sends, is still taken for the response to a
call of over a second. Taking every prompt record for a ticket would lose the first response of each fast server that
sends none.
