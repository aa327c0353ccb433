# K116: a slow call on a resumed TLS 1.3 session looked instant

**Found by** an independent tester (a model).

**How it showed.** Seven of eight calls of 1.5 s had spans of 0.1 to 0.3 ms.

**Cause.** A ticket that crossed the first request was taken for its response. Only a second ticket undid that, and
OpenSSL sends one on resumption.

**Fix.** On a resumed session, the server's first record is a ticket if it has the size that OpenSSL's would have. The
client's hello shows the size of the ticket that it replaces.

Java's `SSLSocket` pads its Finished by 16 bytes, and sends one ticket of any size to a client that takes tickets, so its
first record is one. Java's `SSLEngine` sends its flight as one record. Its ticket is known by its size, once one has come
unasked, or was large and came well before more data. With Java 17 and curl, Go and Node, 14 of 24 calls of 1.5 s looked
instant, and now 5 do: the first with each size. After four resumed sessions in a row with no record of a ticket's size,
one of that size is a response.

**Tried.** The first fix took any such record for a ticket. Node sends none, so 5 of its 12 calls were lost and 5 too
long. Promptness does not tell either, since a fast response is as prompt and a busy server's ticket is not.

Two wider rules were undone after a tester broke them. A client that speaks again after a pause has not always had its
answer: it may be sending a late body. And learning a size from any server whose first record was followed by more took
PostgreSQL's logins for tickets, after one session had timed out.

**Cost.** Up to 4,096 servers and as many sizes are remembered.

**Test.** `the_ticket_of_a_resumed_session_is_no_response`,
`a_resumed_session_that_brings_no_ticket_keeps_its_first_response`, `the_lone_ticket_of_java_is_no_response`,
`neither_an_odd_session_nor_a_late_body_makes_a_ticket_a_response` and
`a_response_that_a_notice_follows_teaches_no_tickets_size`.

**Left.** A server that sends no new ticket, and whose first responses are often one record of one of six sizes, has those
calls joined to the next. The same packets are a ticket's between the two parts of one request:
`known_issue_a_first_response_of_just_a_tickets_size_is_lost_on_a_resumed_session`. The first ticket of each size can
still pass for a response: `known_issue_a_lone_ticket_of_a_new_size_makes_a_slow_call_look_instant`.
Its packets are those of a server that sends no ticket, answers at once and says more later. They part only at that later record,
after the span has had to be reported. That record is counted as `unparsed_bytes`.
