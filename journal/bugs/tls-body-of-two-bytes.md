# A TLS response with a body of two bytes ended at its head

**Found by** an independent tester (a model).

**How it showed.** A server wrote its head, and `{}` 100 ms later. 150 of 150 calls were shown as under 50 ms. On real services a proxy's request then ended before
its own call, and 53 of 286 checkouts were split into two traces.

**Cause.** TLS 1.3 hides a record's type, and an alert has two bytes (RFC 8446, 5.2 and 6). Every record of that size was passed over.

**Fix.** A server's record of that size extends a response that was last heard within 250 ms, unless the client has just sent one too. That is taken back if the
server closes within 10 ms.

**Tried.** The first version took nothing back, so a server that closes its idle connections, as at a reload, would have lengthened their last calls.

**Cost.** A server that sends its alert within 250 ms of a response, and then waits for the client to close, lengthens that call. The watermark waits at the earlier end, for up to 250 ms more. An open call takes 24 more bytes.

**Test.** `a_body_of_two_bytes_in_its_own_record_ends_its_response`, which was seen to fail first.
