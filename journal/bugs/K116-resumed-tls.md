# K116: a slow call on a resumed TLS 1.3 session looked instant

**Found by** an independent tester (a model).

**How it showed.** Seven of eight calls of 1.5 s had spans of 0.1 to 0.3 ms.

**Cause.** A ticket that crossed the first request was taken for its response. Only a second ticket undid that, and
OpenSSL sends one on resumption.

**Fix.** On a resumed session, the server's first record is a ticket if it has the size that OpenSSL's would have. The
client's hello shows the size of the ticket that it replaces.

The agent remembers each server that turns out to send none: its first record had another size, or its client spoke
again after a pause. Java's `SSLSocket` pads its Finished by 16 bytes, and sends one ticket of any size to a client that
takes tickets, so its first record is one. Any other lone ticket, as of Java's `SSLEngine`, is known by its size once
one has come unasked or well before more data. With Java 17 and curl, Go and Node, 14 of 24 calls of 1.5 s looked
instant, and now 3 do: the first with each size.

**Tried.** The first fix took any such record for a ticket. Node sends none, so 5 of its 12 calls were lost and 5 too
long. Promptness does not tell either, since a fast response is as prompt and a busy server's ticket is not.

**Cost.** Up to 4,096 servers and as many sizes are remembered. The call that shows a server to send no ticket has no end.

**Test.** `the_ticket_of_a_resumed_session_is_no_response`,
`a_resumed_session_that_brings_no_ticket_keeps_its_first_response`,
`a_response_of_just_a_tickets_size_is_told_by_what_its_server_did_before` and `the_lone_ticket_of_java_is_no_response`.

**Left.** Until a server has shown that, a first response of one of six sizes runs on to the close, or through a next
call within 250 ms. Those packets are also a ticket's between the two parts of one request:
`known_issue_a_new_servers_first_response_of_just_a_tickets_size_is_joined_to_a_prompt_next_call`. The first ticket of each
size can still pass for a response: `known_issue_a_lone_ticket_of_a_new_size_makes_a_slow_call_look_instant`.
