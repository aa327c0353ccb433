# A56: an unread end of HTTP/2 has no span, and an old gRPC call no outcome

**Found by** a developer (a model), while [reading inside TLS](../inside-tls.md#not-solved) was built. **Open.** No fix was tried since `1cf00ac1`.

| How it shows | Cause | A fix, on paper |
| --- | --- | --- |
| An end of HTTP/2 in TLS that no probe reads has only marks | Streams share records, so sizes and turns do not tell calls apart | That end could take its spans from its peer's. They would lack its own times, and a host would report what it has not seen |
| A good gRPC call on a connection that is older than the agent has no outcome | `grpc-status: 0` is sent as an index into a table that was filled before the capture | None that is sure. A code that failed before is an index too, so the usual index may be a failure's |
| A login's later turns join nothing if one end is unread | The read end has one call, and the other one for each turn | Not worked out |
| A server's refusal of a client's certificate shows as `closed` | In TLS 1.3 it comes after the client has sent its request, and is encrypted | Not worked out |

None of these claims a success that was not read. The first leaves marks, which lower the confidence of the traces beside them.

**Tests.** `known_issue_an_unread_end_of_http2_has_only_marks` and `known_issue_a_good_call_on_a_channel_that_is_older_than_the_capture_has_no_outcome`. The last two rows have none.
