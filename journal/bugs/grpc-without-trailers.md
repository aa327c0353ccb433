# A gRPC response that ended without trailers had no outcome

**Found by** an independent tester (a model).

**How it showed.** A server, or a proxy that drops trailers, ended the stream with its data. A gRPC client fails such a call, but its spans had no outcome.

**Cause.** Only a header block could give a gRPC call its code.

**Fix.** If the response's content type was read as gRPC's own, such an end fails the call with 13.

**Test.** `a_grpc_response_that_ends_with_no_trailers_has_failed`.
