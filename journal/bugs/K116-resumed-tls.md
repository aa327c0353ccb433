# K116: a slow call on a resumed TLS 1.3 session looked instant

**Found by** an independent tester (a model).

**How it showed.** Seven of eight calls of 1.5 s had spans of 0.1 to 0.3 ms.

**Cause.** A ticket that crossed the first request was taken for its response. Only a second ticket undid that, and
OpenSSL sends one on resumption.

**Fix.** On a resumed session, the server's first record is a ticket if it has the size that OpenSSL's would have. The
client's hello shows the size of the ticket that it replaces.

**Tried.** The first fix took any such record for a ticket. Node sends none, so 5 of its 12 calls were lost and 5 too
long. Promptness does not tell either, since a fast response is as prompt and a busy server's ticket is not.

**Cost.** A server that sends no new ticket, and whose first response is one record of one of six sizes, has that call
joined to the next: `known_issue_a_first_response_of_just_a_tickets_size_is_lost_on_a_resumed_session`.

**Test.** `the_ticket_of_a_resumed_session_is_no_response` and
`a_resumed_session_that_brings_no_ticket_keeps_its_first_response`.

**Left.** A single ticket of another size, as Java sends, is still taken for the response to a call of over a second.
